# An unplugged serial adapter stayed open

**Found by** an independent tester (a model) who compared the code with the Modbus specifications.

**Symptom.** It returned under another name, and no order was written again.

**Cause.** Only a request noticed the hangup.

**Fix.** An idle line is read every 0.5 s. The manual recommends `/dev/serial/by-id`.

**Test.** `TestIdleLineIsClosedAfterAnError` and `TestLockFollowsAnAdapterThatIsPluggedInAgain`.

**Cost.** Two reads a second for each line.
