# J23: a capped station fetched and pruned the same setpoints without end

**Found by** an independent tester (a model) of the storage fixes. A regression of [G23](G23-setpoint-pruned-before-it-is-due.md).

**How it showed.** A stopped consumer had run later commands of 8 subjects. Their setpoints were fetched 153 times in 150 s.

**Cause.** The consumer awaited the setpoint while it was pruned, and would skip it once it was stored.

**Fix.** A pruned setpoint that would undo a later command is skipped and reported without a fetch.

**Test.** `TestPrunedSetpointThatACommandHasFollowedIsNotFetchedAgain`.
