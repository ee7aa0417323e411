# A command that was never written ended the rereads of its setpoint

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** A command failed with "nothing was written". The valve was then opened by hand, and no alarm followed.

**Cause.** Only the setpoint at the cursor was monitored, and any handout of a command moves the cursor.

**Fix.** An applied setpoint with a reading stays monitored while every command above it has certainly had no effect, at any consumer of the device. It is not handed out again, and an MQTT bridge is not offered it.

**Test.** `TestCommandWithoutAnEffectEndsNoMonitoringOfItsSetpoint`.

**Cost.** If a command that took effect leaves the retention window below one that had none, the setpoint is monitored again, and may show as drifted.
