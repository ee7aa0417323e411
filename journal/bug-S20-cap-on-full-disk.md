# S20: a new cap did not free a full disk with one segment

**Found by** an independent tester (a model), in the data path.

**How it showed.** The remedy of the manual pruned nothing, and the station delivered nothing.

**Cause.** The last segment was never pruned, and the next one needed free space.

**Fix.** On a full disk, the last segment is pruned too if it has outgrown the cap's segment size.

**Test.** `TestNewDiskCapFreesAFullDiskWithOneSegment`.

**Cost.** That segment loses its newest payloads too. If a consumer still needs one of them, it stays, and `disk_cap_exceeded` says so.

**Still open.** That case, which `TestNewDiskCapFreesAFullDiskWhoseOnlySegmentHasAnAwaitedOrder` shows. A segment is pruned as a whole, and copying the awaited order out of it needs free space. Pruning it anyway would trade a reported delay for a skipped order. Pruning part of a segment would need a new format, and was not attempted.
