# U1: after a start, a command ran after the later setpoint of its subject

**Found by.** An independent tester (a model) of the recovery fixes.

**Symptom.** With one of two witnesses down, the log had "open", "close", and the actuator ended on "open".

**Cause.** A command waits for a quorum of counters and a setpoint for one (K2), and any held order could be overtaken.

**Fix.** The waits for the counter and for the clocks also delay the later orders of the subject. Holding every setpoint for a quorum was rejected, since it would cost a slow link another handshake at each start.

**Test.** `TestSetpointDoesNotOvertakeACommandThatWaitsAfterAStart`.

**Cost and limits.** Such an order waits up to 10 to 20 s. Holds without a timeout are still overtaken, as documented.
