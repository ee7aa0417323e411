# A new command overtook a setpoint while the witnesses deferred the heads

**Found** by the simulator, as timeouts in a mass wipe. A review then showed the action.

**Cause.** A command waited 10 s for a lower order, whether the witnesses were silent or had answered.

**Fix.** While a witness has been busy, or the start is confirmed and its heads are incomplete, a command waits for a held setpoint of its subject until 100 s after the start, or until it would expire. After that it overtakes the setpoint, which is reported.

**Test.** `TestNewCommandOvertakesNoSetpointWhileTheWitnessesDeferTheHeads`, `TestNewCommandOvertakesNoSetpointWhileTheWitnessesSupplyTheHeads`, `TestNewCommandWaitsForDeferredHeadsOnlyUntilItsExpiryOrTheLimit`.

**Cost.** Such a command is late by as long as its setpoint is.
