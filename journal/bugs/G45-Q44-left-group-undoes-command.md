# G45 and Q44: a change of groups undid a command that a setpoint of the old group had followed

- **Found by** a developer (a model), with a stricter `TestInvariantsHoldUnderRandomChangesOfGroups`. An independent tester (a model) of the operator's tools found it on real processes, as G45.
- **Symptom.** A station ran "run" and "stop" for all devices, and then "slow" of its group. When it left that group, it got "run" again, without a report.
- **Cause.** Only the last and the latest order that had run were compared with the setpoint, and both were "slow".
- **Fix.** Any later command that matches the consumer and may have run withholds the setpoint.
- **Test.** `TestChangeOfGroupsUndoesNoCommandThatASetpointOfTheOldGroupHasFollowed`.
- **Cost.** The actuator stays at the setpoint of the old group, and the station reports the skip.
