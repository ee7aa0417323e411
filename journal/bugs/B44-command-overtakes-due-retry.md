# B44: after an outage of the broker, a command was sent without its setpoint

- **Found by** an independent tester (a model) of the clients and bridges.
- **Symptom.** The setpoint entered a dead connection and failed. After the reconnection, the later command went first, which ended its retries.
- **Cause.** Retries came after all unread orders, also after those of their own subject.
- **Fix.** A retry that is due goes before a later order of its subject, once for each such order. Without that limit, a consumer that is slower than the backoff would never get the later order. On real processes, the subscriber now gets both in sequence.
- **Test.** `TestDueRetryPrecedesALaterOrderOfItsSubjectOnce` and `TestActuatorEndsAtOrderInForceUnderRandomHistories`.
- **Cost.** An order can wait for one attempt at its predecessor, as it did if that had just started. A retry that is not due yet is still overtaken, and reported as failed.
