# S23, V10: receipts lacked the disk alarm that `status` showed

**Found by** an independent tester (a model), in the data path (S23) and in the design review (V10).

**How it showed.** `coverage` gave no cause for a station whose sync hung, or whose consumer state could not be written.

**Cause.** Receipts looked only at the core's last append.

**Fix.** The driver gives the core its view of the disk, and `Peer.findDiskFailure` serves the status, the metrics and the receipts.

**Test.** `TestDiskFailureOfTheDriverShowsInTheReceipt`.

**Cost.** None known.
