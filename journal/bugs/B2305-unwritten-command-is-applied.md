# A Modbus command whose write was lost was applied by a passing valve

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** A valve travelled through the command's tolerance under an earlier setpoint, and `coverage --applied` exited with 0.

**Cause.** After an unanswered write, any change of the read-back to the value counted as proof.

**Fix.** With the [own transports](../own-modbus-transports.md), such a command is applied only if the written address holds the value, or the read-back is a bit.

**Test.** `TestModbusCommandWithALostWriteIsNotAppliedByAPassingValve`.

**Cost.** A command to a register that clears itself has an unknown effect if its reply is lost.
