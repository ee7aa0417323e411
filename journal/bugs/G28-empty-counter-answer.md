# G28: a witness without counters released the setpoints of an image

**Found by.** An independent tester (a model) of the operator's procedures, on real processes.

**Symptom.** A restored image ran a superseded setpoint as a first attempt, because the first witness to answer had a new disk.

**Cause.** Any answer ended the wait of setpoints, even one that only echoed the present run's statement.

**Fix.** Once a witness has stored a statement of this disk, only an answer with an earlier run's statement ends that wait, or a quorum. A slow or metered device asks further witnesses after an empty answer.

**Test.** `TestEmptyCounterAnswerReleasesNoSetpoint` fails without the fix.

**Cost and limits.** A slow or metered device tells only one witness of each run, so after a start it often needs a second handshake before its first setpoint.
A witness that knows the image's last run, but none since, still ends the wait (K2).
