# U23: a new setpoint waits for the backlog of another subject's new command

- **Found by** an independent tester (a model) of the ordering of a subject's orders.
- **Symptom.** With 50 old commands and a new one of one subject unread, a new setpoint of another subject was the last of 52 orders.
- **Cause.** A new order passes its priority to the earlier orders of its subject. At 242c3a4 that held only for those before it in the log.
- **Fix.** If the first new order must follow an old one, the new orders that need not go first. The function that finds the orders behind a running one finds those behind the backlog too.
  On real processes, the setpoint is now the first of the 52 orders, and the command of Z24 is still the second of its 52.
- **Test.** `TestNewSetpointOvertakesTheBacklogOfANewCommand` and `TestActuatorEndsAtOrderInForceUnderRandomHistories`, which showed it in 1,563 of 30,000 histories.
- **Cost.** While a new order waits for a backlog, each handout scans the unread orders. Two such new orders still go in the sequence of the log, each with its backlog.
- **Failed attempt.** Giving the new order the priority of its old predecessors. It then waited behind the backlog of every subject (Z24).
