# B41: after a restore, the MQTT bridge repeated a setpoint and undid a later command

- **Found by** an independent tester (a model) of the clients and bridges.
- **Symptom.** With `--retain`, the subscriber got "open", "close" and, after the restore, "open" again, while "close" was still being fetched.
- **Cause.** The repetition of a retained setpoint is no handout, so it did not wait for the backlog.
- **Fix.** `GetSubject` applies the same wait for listed commands as a handout. On real processes, the subscriber now ends at "close".
- **Test.** `TestRepetitionForABrokerWaitsForCommandsOfBacklog`.
- **Cost.** The broker lacks such a retained setpoint until the wait ends.
