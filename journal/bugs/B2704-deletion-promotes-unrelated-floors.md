# The deletion of a consumer withheld an order of other subjects (B2704)

**Found** by an independent tester (a model), on real processes, in a review of the fixes since 29166018. Two consumers served one subject with one group each. Deleting a third, of other subjects, fenced the setpoint of one of them.

**Cause.** A deletion or a narrower `--group` promoted the group floors of every subject to floors of the device.

**Fix.** `promoteDroppedGroups` serves both, and exempts each known subject that the consumer has neither matched nor got an order of.

**Test.** `TestConsumerOfOtherSubjectsPromotesNoGroupFloor`.
