# F5: a repeated acknowledgement ended the next attempt

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** After a crash of the daemon, `consumer exec` exited.
- **Cause.** An acknowledgement named no attempt.
- **Fix.** It has the optional field `attempt`, which both bridges set. Of an earlier attempt, only a success counts.
- **Test.** `TestRepeatedAcknowledgementEndsNoLaterAttempt`. It fails without the field.
- **Cost.** The daemon must be upgraded before its bridges.
