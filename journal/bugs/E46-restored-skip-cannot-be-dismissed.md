# E46: a skip that a restore reported could not be dismissed while the consumer was down

- **Found by** an independent tester (a model) of the ordering and reopening fixes.
- **Symptom.** In the case of G48, `consumer list` named the setpoint, and `consumer dismiss` refused it.
- **Cause.** The reports applied the unread entries to the state, and the dismissal did not.
- **Fix.** The dismissal applies them too.
- **Tests.** `TestSkipAfterARestoreCanBeDismissedWhileItsConsumerIsDown`.
- **Cost.** None.
