# Q52: a setpoint is skipped for a later command that never ran at the station

- **Found by** an independent reviewer (a model) of the narrowed promises, in the manual. It was then reproduced on real processes in both forms.
- **Symptom.** "Run" is current, and a "flush" of the same subject follows it. A station that was off and lost its disk, or that joins their group later, runs neither. It reports the setpoint as skipped, although P72 owes it.
- **Cause.** The fixes of B23 and Z14: a setpoint must not undo a later command.
- **Fix.** None.
- **Test.** `TestSetpointRunsIfTheLaterCommandNeverRanAtTheStation` is the expected failure.

## Why it stays open

Proof: after a lost disk, the command may be an emergency stop that the lost disk ran, or one that was published while the station was off. The empty disk and the witnesses' listings are the same, and a handout need not have reached any witness.
The first history forbids the setpoint, and the second owes it.

After a join, the station knows that the command never ran, but not what it means, since payloads are opaque. If it is "flush", the setpoint is owed. If it is "stop", the setpoint starts equipment that the administrators' last order for that group stopped.
The headers are the same in both. Running both orders is no way out: the command may have expired, and a station that has changed groups would dose twice (G49). Only a new field in the signed order could separate the two.
