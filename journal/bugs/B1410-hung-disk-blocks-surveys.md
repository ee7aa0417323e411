# A hung disk blocked every survey

**Found** by an independent tester (a model), on real processes of 29166018. `coverage` and `state --survey` ignored `--timeout`.

**Cause.** A survey wrote each receipt itself, under the lock of all readers.

**Fix.** The record answers from memory, and one goroutine writes it. A survey waits 5 s for a write, and then goes on with the alarm.

**Test.** `TestHungDiskDelaysOnlyTheFirstReceipt`.

**Cost.** If the process ends while the disk hangs, those results are lost, with no further alarm.
