# S20: a new cap did not free a full disk with one segment

**Found by** an independent tester (a model), in the data path.

**How it showed.** The remedy of the manual pruned nothing, and the station delivered nothing.

**Cause.** The last segment was never pruned, and the next one needed free space.

**Fix.** On a full disk, the last segment is pruned too if it has outgrown the cap's segment size.

**Test.** `TestNewDiskCapFreesAFullDiskWithOneSegment`.

**Cost.** That segment loses its newest payloads too, apart from those that must be kept.

**Awaited orders.** Copying them out needs free space, so they are copied over the first records of their own data file. That file is renamed to a new last segment and truncated. `TestNewDiskCapFreesAFullDiskWhoseOnlySegmentHasAnAwaitedOrder` injects an error, a kill and a power loss at each step.

**Awaited orders at the start, or over half of the segment.** That copy would overwrite them. The blocks of the other orders are now freed by punching holes. The awaited ones then move
in batches that fit, and each batch frees its own blocks. `TestNewDiskCapFreesAFullDiskWhoseFirstOrderIsAwaited` and `TestNewDiskCapFreesAFullDiskWhoseOrdersAreMostlyAwaited` inject the same faults.
Batches of a fixed size failed after an interruption, because other appends had taken the space; they now halve.

**Without holes.** The file is truncated after its last awaited order instead, and the batches move from the end. `TestNewDiskCapFreesAFullDiskWithoutHolesWhoseFirstOrderIsAwaited`, which was the expected failure,
and `TestNewDiskCapFreesAFullDiskWithoutHolesWhoseOrdersAreMostlyAwaited` inject the same faults.

## Why it stays open

Failed attempt: all three methods are kept, and none works without holes if the first and the last order are awaited. A truncation frees only the end, so the last order must first move into the middle
of the file. A crash then leaves records that contradict the index, which the format reads as lost entries. `TestNewDiskCapFreesAFullDiskWithoutHolesWhoseFirstAndLastOrdersAreAwaited` is the expected failure.
