# A merged floor withheld every older setpoint

**Found** by a review of the floors. With over 20 floors, a wiped station withheld the setpoints of unrelated subjects.

**Cause.** The floors for which the token had no room applied to all subjects.

**Fix.** The token has a Bloom filter of their subjects. Its false positives remain a known issue; [the design](../group-changes.md#g47) has the counts.

**Test.** `TestManyGroupCommandsWithholdNoUnrelatedSetpoint`, `TestMergedFloorOfAnEarlierReleaseAppliesToAllSubjects`.

**Cost.** A filter takes the room of 4 or 5 exact floors.
