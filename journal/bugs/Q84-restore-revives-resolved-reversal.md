# Q84: a restore brings back a reversal that a wipe had resolved (open)

- **Found by** an independent tester (a model) of the operator's tools, as a lead. It showed again in one of eight rounds of random procedures at 12 real stations.
- **Symptom.** A late command reversed a setpoint, and the station was backed up. After a wipe it repeated the setpoint. After the restore of that backup, coverage showed the setpoint as `failed`, although it had run last.
- **Cause.** The backup has the report, and the repetition was recorded only on the lost disk.
- **Test.** `TestRestoreReportsNoReversalThatALostDiskHasResolved` is the expected failure.

## Why it stays open

Proof: a restored station has the report of a reversal, and its witnesses show that it was wiped after the backup. In one history the wiped station repeated the setpoint, and the report is false.
In the other its consumer was stopped, and the equipment is still in the state of the command. No peer records which setpoints a device has run. Repeating the setpoint in both would undo a command that was owed, which may be an emergency stop.
