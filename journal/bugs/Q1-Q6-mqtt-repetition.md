# Q1, Q6: the MQTT bridge repeated too much and too little

- **Found by** an independent tester (a model) of the consumer fixes.
- **Symptom.** After an orderly restart of the broker, "run" followed "emergency-stop" (Q1). After a crash of both broker and bridge, the subscriber stayed at
  the superseded order (Q6). Two leads were reproduced too: a lagging second bridge reverted a setpoint, and a bridge that may not read its topics undid a
  command.
- **Cause.** The fix of C13 took a lost connection for lost state, kept that in memory, and ignored commands.
- **Fix.** The broker supplies the evidence. After each setpoint, a bridge without `--retain` retains its ID on a topic of its own, and compares those markers
  at each connection. The daemon offers no repetition of a setpoint that a command of its subject has followed.
- **Other attempts and options.** Considered, not built: a list on disk cannot tell a crash from a restart, and a repetition at every connection breaks P73
  daily.
- **Test.** `TestSetpointIsNotRepeatedAfterCommandOfItsSubject`, and the tests of broker restarts in `test/process/mqtt_repetition_linux_test.go`. All fail
  without the fix.
- **Cost.** A round trip for each setpoint, at least 200 ms for each connection, and access to `quorumcast-bridge/#`. A subject whose last order was a command
  is not repaired after a crash, nor is its retained setpoint restored. By reading, a lagging bridge can still repeat an older setpoint after a real loss. Both
  belong to K17.
