# V3: the metadata of pruned orders filled the disk cap

**Found by** an independent tester (a model), in the design review.

**How it showed.** After about 4,400 orders for each MiB, every segment was pruned as soon as the next began, and a running handler lost commands.

**Cause.** The cap counted files that can never be removed, and nothing reported that it could not be met.

**Fix.** Pruning for the cap stops once payloads take at most half of it, and `disk_cap_exceeded` reports the rest. Not counting the metadata was rejected: the log would exceed every cap without a report.

**Test.** `TestMetadataAboveTheDiskCapLeavesRoomForNewOrders`.

**Cost.** An old log exceeds a small cap, and is unhealthy until the cap is raised.
