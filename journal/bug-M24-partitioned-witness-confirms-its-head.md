# M24: a witness that is cut off from the others ends a station's wait

- **Found by** an independent tester (a model) of the fix of K37.
- **Symptom.** A witness missed a rotation in a partition in which it kept a neighbor. A station that started there ran an order of the removed keys, although the partition healed within its wait.
- **Cause.** A witness's head counts as confirmed until it has an outage of all its links.
- **Test.** `TestWitnessThatIsCutOffFromTheOthersDoesNotEndTheComparison`, an expected failure.

## Why it stays open

Failed attempt: a witness stated a confirmed head only if another witness had stated that head in the last 2 s, and asked them when a station asked it.
Their silence alone would show too late, since keep-alives are 28 s or more apart. The test and the tester's case passed. With two or three of three witnesses up,
real processes started within 0.3 s of their earlier times.

But `TestSlowLinkSchedulesAreSafeAndDelayNoSmallOrder` failed at two seeds that pass without the change: a small order was 6.3 s late on NB-IoT (seed 7), and a station
skipped a command (seed 20). The causes were not traced. Of the seeds 101 to 172, 10 missed a deadline with the change and 6 without it, and none skipped. The change was reverted.
By design, it adds up to two round trips to a start, and 10 s while the witness has
no link to another one. Two witnesses in the same partition would still confirm each other.
