# E41: after a restore, a replaced setpoint stayed `applied`

- **Found by** an independent tester (a model) of the ordering and reopening fixes.
- **Symptom.** "Open" for south preceded "flush" and "close" for north. After a backup the station moved to south and ran "open". Restored into north, it reported "close" as applied.
- **Cause.** The fix of G48 assumed that a handled command withholds every earlier setpoint under any groups. It does not once the station has left its group and a setpoint has followed it.
- **Fix.** The command must also follow the restored setpoint, or target each group of the other one.
- **Tests.** `TestRestoreRepeatsSetpointIfOnlyACommandOfItsOwnGroupFollowedTheOtherSetpoint`, and `checkMove` of `TestActuatorEndsAtOrderInForceUnderRandomHistories`, which performs the move instead of assuming its effect.
- **Cost.** A restore repeats that setpoint as attempt 2.
