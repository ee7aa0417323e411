# S4: a disk cap pruned the newest orders of a catch-up

**Found by** an independent tester (a model), in the data path.

**How it showed.** A returning station lost 8 or 9 of 10 new setpoints before its consumer got them, and kept older orders.

**Cause.** A batch of several MiB went into one segment, and a segment is pruned as a whole.

**Fix.** Under a cap, a batch is split at the segment size. Segments were already pruned by their newest order.

**Test.** `TestDiskCapKeepsTheNewestOrdersOfABatch`.

**Cost.** A catch-up under a cap syncs once for each segment, and a failed batch may be partly delivered.
