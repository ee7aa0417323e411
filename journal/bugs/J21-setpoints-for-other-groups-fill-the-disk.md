# J21: setpoints for other groups defeated the disk cap

**Found by** an independent tester (a model) of the storage fixes.

**How it showed.** With a cap of 1 MiB on a disk of 4 MiB, 90 setpoints of one subject for other groups filled the disk, and no further order was delivered.

**Cause.** The attempt at [J11](J11-pruned-successor-withholds-order.md) kept every group's successor of a readable order, without a bound.

**Fix.** That rule is removed, together with its test. A byte limit was not tried: J11 would remain beyond it.

**Cost.** J11 has its wider trigger again.

**Test.** `TestSetpointsForOtherGroupsStayWithinTheDiskCap`.
