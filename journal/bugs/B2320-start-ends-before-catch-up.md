# After a start, an order on disk ran although it had been cancelled during the outage

**Found by** a developer (a model), while fixing [B1301](B1301-subscriber-ignores-holds.md).

**Symptom.** A pending order ran just after the start, and its cancellation arrived a moment later. In the virtual network, 2 of 30 restarts showed it, both with an uplink that returned after a minute.

**Cause.** A witness confirms a start in one round trip of datagrams. The orders of the outage come from the neighbors, which takes a session and a comparison. The start's wait ended with the first.

**Fix.** The decision holds an order that arrived before the start until the station has caught up, or for 10 s after the confirmation or the late knowledge of the time. Later arrivals do not wait, since their source names their successors. A station that no witness has answered does not wait either. The same rule in the check of a subscriber is deleted.

The routine comparison of heads cannot replace the catch-up, since it leaves the retention window to the neighbors. Counting only from the confirmation still failed for an order with an expiry, which the first answer releases.
The order can still run if the station has no session within those 10 s, or catches up with neighbors that all lack the cancellation.

**Test.** `TestOrderOnDiskThatWasCancelledDuringAnOutageDoesNotRun`, `TestOrderOnDiskWaitsForTheCatchUpOnlyForALimitedTime` and `TestForwardedOrderFromBeforeAStartWaitsForTheCatchUp`.

**Cost.** Such an order is later by the catch-up, which takes at least 2 s with fewer than three neighbors, and at most 10 s. A subscriber at a station without witnesses no longer waits 10 s beyond the start's wait.
