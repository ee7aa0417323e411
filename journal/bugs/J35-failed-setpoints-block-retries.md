# J35: failing setpoints of one controller end the retries of another's

**Found by.** An independent tester (a model) of the second storage fixes, on real processes. It is a regression of 28d2647, which keeps refetched orders within the disk cap.

**Symptom.** Under a cap of 1 MiB, a new consumer failed 13 refetched setpoints of 60 kB, because two controllers were off. The controller of 3 of them returned, and 2 of those were not tried again in 100 to 180 s.

**Cause.** `selectOrders` ranks a stored failed order before a pruned failed one, and only requests have a timeout. Five stored failures keep the consumer's whole share, and `pruneLog` drops the others.

**Fix.** Failed orders have one rank, stored or not, and take turns with the timeout of a request: the one that timed out longest ago comes first.

**Not chosen.** Keeping every failed order would need no further download, but a new consumer with a broken handler would then fill a small disk ([J22](J22-refetch-fills-the-disk.md)).

**Test.** `TestEveryFailedSetpointIsRetriedUnderACap`. With the tester's script, all 3 setpoints were applied.

**Cost.** Each turn downloads a share of the cap. Turns double from 30 s to 8.5 hours, so after the equipment's repair a retry can take about as long as the failure had lasted.
