# J62: the skips of setpoints that every peer has pruned take turns

**Found by** a developer (a model) who reran the script of [Q29](Q29-pruned-setpoint-behind-capped-gateway.md) on real processes.

**Symptom.** Every peer had a cap of 1 MiB, and had pruned setpoints of 60 kB that a new consumer needed. It reported the last of 15 skips after about 210 s, and of 20 after 300 s.
Until then the station has `log_damaged` and is not `synchronized`.

**Cause.** `selectOrders` requests only what fits a quarter of the cap, here five orders. An order's minute without a source counts only while it is requested, and each witness selects in the same way.

**Test.** `TestManySetpointsWithoutASourceAreSkippedAfterOneTimeout` is the expected failure. It drives the station's selection alone, which takes 240 s for 20 setpoints.

## Why it stays open

Failed attempt: requests without a source stayed selected, and did not count against the share. The test then passed. But when a source appeared, all 50 requests of a second case became transfers,
which are never displaced: 3 MB under a cap of 1 MiB, as in [J22](J22-refetch-fills-the-disk.md). A fix needs a poll that asks for an order's availability without fetching it, at the station and at its witnesses.
