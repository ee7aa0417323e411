# J35: failing setpoints of one controller end the retries of another's

**Found by.** An independent tester (a model) of the second storage fixes, on real processes. It is a regression of 28d2647, which keeps refetched orders within the disk cap.

**Symptom.** Under a cap of 1 MiB, a new consumer failed 13 refetched setpoints of 60 kB, because two controllers were off. The controller of 3 of them returned, and 2 of those were not tried again in 100 to 180 s.

**Cause.** `selectOrders` ranks a stored failed order before a pruned failed one, and only requests have a timeout. Five stored failures keep the consumer's whole share, and `pruneLog` drops the others.

**Test.** `TestEveryFailedSetpointIsRetriedUnderACap` is the expected failure. It runs the real `refetcher` against a model of the store: 5 of 13 orders are selected in an hour.

## Why it stays open

No fix has been attempted, and nothing shows that none exists. It was found too late for an independent test of a fix.

An untried idea: let a stored failed order yield after a timeout that doubles, as a request does. Each turn downloads the order again, which costs metered data and the quota of J36.
