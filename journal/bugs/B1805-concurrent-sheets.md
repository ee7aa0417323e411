# B1805: concurrent sheets kept their orders from spreading

**Found by.** An independent tester (a model) of overload, on real daemons.

**Symptom.** 200 sheets of 100 orders were signed together. Over 4,000 orders took more than 30 s from the operator's log to a station on loopback.
Of 60 concurrent `publish` commands, 40 were refused.

**Cause.** Hundreds of requests competed with the packets for the core's lock, and each event walked all unconfirmed orders. Three queues refused what they could not hold.

**Fix.** Publishers enter the core one at a time, wait for room in its queues, and slow down while their orders spread. Proposals share their requests. The unconfirmed orders have an index, and their number spaces the passes over them.

**Test.** `TestConcurrentPublishersWaitForASlowDisk`, `TestProposalsShareTheirRequestsAndNoneWaitsForAnother` and `TestWorkOfAnEventDoesNotGrowWithTheUnconfirmedOrders` fail without the fix.
`TestBacklogSlowsPublishersOnlyWhileItDrains` covers the condition for slowing down.

**Cost.** A new order waits behind the earlier requests: up to 256 of 50 orders, and so about a minute at worst. With 20,000 unconfirmed orders, a confirmation is up to 0.3 s later.
[Long histories](../long-histories.md) has the gain of each change.
