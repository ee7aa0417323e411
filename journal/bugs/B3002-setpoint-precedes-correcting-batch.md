# A waiting setpoint was published before its correction

**Found by** an independent tester (a model).

**Symptom.** The correction shared a sheet with a command of its subject. The station ran the superseded setpoint.

**Cause.** A proposal with any command counted as a command.

**Fix.** The console sequences [orders instead of proposals](../publication-sequence.md).

**Test.** `TestSetpointBesideACommandPrecedesTheSetpointThatItCorrects`.

**Cost.** That of B3001.
