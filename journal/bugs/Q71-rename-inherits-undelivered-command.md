# Q71: a renamed consumer took a command that never started for one that may have run

- **Found by** a developer (a model), by reading, and then shown on real processes. Without the rename it passed.
- **Symptom.** A handler could not start, so a setpoint and a later command failed. The repaired consumer had a new name, and skipped the setpoint as `followed by a one-shot command`.
- **Cause.** A new name inherited every command with a result, also one whose attempts were all `undelivered`.
- **Fix.** States and tombstones keep those commands apart. A new name still skips and reports them, since the administrators may have issued them again, but they withhold no other order.
- **Test.** `TestUndeliveredCommandOfAnEarlierNameWithholdsNoSetpoint`.
- **Cost.** One optional field in each of those files.
