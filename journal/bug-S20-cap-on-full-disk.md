# S20: a new cap did not free a full disk with one segment

**Found by** an independent tester (a model), in the data path.

**How it showed.** The remedy of the manual pruned nothing, and the station delivered nothing.

**Cause.** The last segment was never pruned, and the next one needed free space.

**Fix.** On a full disk, the last segment is pruned too if it has outgrown the cap's segment size.

**Test.** `TestNewDiskCapFreesAFullDiskWithOneSegment`.

**Cost.** That segment loses its newest payloads too, apart from those that must be kept.

**Awaited orders.** Copying them out needs free space, so they are copied over the first records of their own data file. That file is renamed to a new last segment and truncated. `TestNewDiskCapFreesAFullDiskWhoseOnlySegmentHasAnAwaitedOrder` injects an error, a kill and a power loss at each step.

**Still open.** Nothing is freed if the copy would overwrite an awaited order, since a crash would then destroy it, or if awaited orders take over half of the segment. `TestNewDiskCapFreesAFullDiskWhoseFirstOrderIsAwaited` shows that.
