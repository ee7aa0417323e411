# E52: a survey crashed every targeted daemon that had no consumer

- **Found by** an independent tester (a model) of the ordering and reopening fixes.
- **Symptom.** A setpoint to all devices was followed by a command of its subject. `coverage` of that setpoint ended the control room's daemon, or all three witnesses, with a nil dereference. No release had the bug.
- **Cause.** A peer without consumers judges an order with a stand-in state, which had no view. The fix of Q44 began to read the view.
- **Fix.** The stand-in is built like any other state.
- **Tests.** `TestPeerWithoutConsumersAnswersForASetpointThatACommandFollows`. `TestActuatorEndsAtOrderInForceUnderRandomHistories` now also asks for each result before the consumer is opened.
  The promise check had missed it, since each peer had consumers. Each run now ends with a survey without them, and `TestOrdersOfASubjectKeepTheirSequenceAgainstTheLog` fails on a build with the bug.
- **Cost.** None.
