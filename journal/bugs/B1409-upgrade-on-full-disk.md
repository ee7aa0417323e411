# Consumers stop if the disk is full at the first start after the upgrade

**Found** by an independent tester (a model), on real processes of 29166018. `disk_write_failed` is reported.

**Cause.** The journal and its reserve do not exist yet.

**Open.** No fix was tried. The reserve would have to come from the obsolete states, which may not be deleted before the journal is durable.

**Test.** `TestUpgradeOnAFullDiskKeepsServingConsumers`, an expected failure.
