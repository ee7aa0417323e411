# V8: a witness with 512 unfinished publications stopped confirming for a spur

**Found by** an independent tester (a model) in a review of the design.

**Symptom.** With another witness down, `publish` at a peer that reaches only the control room exited with 4, although three other peers had the order.

**Cause.** The limit on searches for clients counted the witness's own jobs (V7).

**Fix.** It counts only the jobs for clients. A request above the limit starts when one of them ends.

**Test.** `TestWitnessWithUnfinishedPublicationsVouchesForASpur`.

**Cost.** None was found.
