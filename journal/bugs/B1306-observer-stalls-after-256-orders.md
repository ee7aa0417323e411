# An observer stopped behind 256 orders that were held or failing

**Found by** an independent tester (a model) of the bridges.

**Symptom.** A historian with a subscriber for some subjects forwarded nothing more, and the peer was healthy.

**Cause.** Its list of pending entries is written with each handout, so it is bounded, and waiting entries filled it.

**Fix.** They move to a queue of ranges, from which 128 return every 15 s, or at once after they have all ended. Failing ones there raise `order_failed`. Retries go after new entries: with the queue alone, the script still failed on a busy host, where some retry was always due. Dropping them would lose the history of a subscriber's outage, and an unbounded list would be scanned for each order.

**Test.** `TestObserverReadsOnBehindAnyNumberOfFailingOrders` and `TestObserverReadsOnWhileARetryIsAlwaysDue`.

**Cost.** A retry takes 15 s for each 128 waiting orders. Each run of them adds about 40 bytes to the observer's record, and shares its highest attempt number.
