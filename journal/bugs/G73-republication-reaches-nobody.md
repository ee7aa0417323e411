# G73: an order that was published again reached only the publisher's neighbors

**Found by** an independent tester (a model) of the operator's tools, on real processes.

**Symptom.** Every peer had pruned a setpoint, and a new station reported `orders_unavailable`. Its remedy, to publish the file again, exited with 3, and the station did not get the order.

**Cause.** A pruned order counts as held, so the witnesses ignored the offer. After a minute without a source, they and the station had stopped looking for an hour.

**Fix.** A storage request for a pruned order makes a witness fetch it, and announce it to the peers that have polled it (`reconcile/republication.go`).

**Tests.** `TestRepublishedOrderReachesAStationWhosePollsHavePaused` and `TestFalseRepublicationsCauseOnlyAFewFetches`.

**Cost.** A new message, which earlier releases ignore. A false storage request makes a witness seek the order for a minute, and counts against the three downloads an hour of that identity.
