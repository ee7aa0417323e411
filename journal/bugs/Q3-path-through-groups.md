# Q3: a station that returned through another group kept the wrong setpoint

- **Found by** an independent tester (a model) of the consumer fixes.
- **Symptom.** `current` printed "open" while the actuator stayed at "close". A lead was reproduced too: leaving and rejoining a group ended the retries of a
  failed setpoint.
- **Cause.** The fix of O3 compared two successive views, and did not know which setpoint the consumer had got last.
- **Fix.** At a change of the view, the current setpoint is compared with the last one handed out. That is the highest sequence number, except for reopened
  subjects, which `LastHanded` records.
- **Test.** `TestConsumerEndsAtCurrentOrderAfterAnyPathThroughGroups` and `TestFailedSetpointIsRetriedAfterRejoiningItsGroup`. Both fail without the fix.
- **Cost.** One entry in the consumer's state for each reopened subject.
