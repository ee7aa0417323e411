# V7: with a witness down, all but the last 1,024 publications counted as unconfirmed

**Found by** an independent tester (a model) in a review of the design.

**Symptom.** After a restart, `unconfirmed_count` stayed at 177 of 1,201, and publishing an early order again exited with 3, although every running peer had it.

**Cause.** A publication stays a job until a second witness has it. A restart forgot the confirmations, and only the newest 1,024 jobs were worked on.

**Fix.** Jobs that somebody waits for go first, then unconfirmed ones, so confirmed ones cannot fill the limit. The state `publications` also names the last confirmed publication once that has lacked
its second witness for 10 minutes, so a restart does not count weeks of orders as unconfirmed. The earlier form of the state is its first 32 bytes.

A lead of the same review is fixed until the next restart: an order that came from a neighbor becomes a publication if `publish` cannot confirm it.

**Tests.** `TestDeadWitnessLeavesNoPublicationUnconfirmed`, at the limit plus one, and `TestUnconfirmedOrderFromANeighborKeepsSpreading`.

**Cost.** Up to one more state write for each order while a witness is down.
