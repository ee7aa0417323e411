# A waiting batch was published before its cancellation

**Found by** an independent tester (a model).

**Symptom.** A mistaken sheet, its cancellation and the corrected sheet were signed while the console's peer was down. The station ran the mistaken sheet.

**Cause.** Two proposals preceded each other in different subjects, and the fallback for that cycle took the oldest proposal.

**Fix.** The console sequences [orders instead of proposals](../publication-sequence.md).

**Test.** `TestBatchesThatPrecedeEachOtherArePublishedOrderByOrder`.

**Cost.** Each order is compared with the waiting orders of its subject.
