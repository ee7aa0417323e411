# J51: capped witnesses are not synchronized while they seek an order for a station

**Found by** an independent tester (a model) of the refetch fixes, as a lead on real processes. It is a regression of [Q29](Q29-pruned-setpoint-behind-capped-gateway.md)'s fix.

**Symptom.** Every peer had pruned 20 setpoints that a new consumer needed. The witnesses were not `synchronized` for minutes, although they had delivered every order.

**Cause.** A witness omits an order from its digests while it seeks it. The others then list it as pruned, which counted as an order that it lacks and cannot get.

**Fix.** An order that the peer has pruned itself is no such gap. The daemon is still not `synchronized` while one of its own readers awaits a pruned order.

**Tests.** `TestPeerStaysSynchronizedWhileItSeeksOrdersThatAllHavePruned`. `TestPrunedSetpointIsNotSkippedDuringAnOutage` now also requires that the waiting station is not `synchronized`.

**Cost.** None known. A gateway is still not `synchronized` during the download itself.
