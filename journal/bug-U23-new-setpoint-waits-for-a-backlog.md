# U23: a new setpoint waits for the backlog of another subject's new command

- **Found by** an independent tester (a model) of the ordering of a subject's orders.
- **Symptom.** With 50 old commands and a new one of one subject unread, a new setpoint of another subject was the last of 52 orders.
- **Cause.** A new order passes its priority to the earlier orders of its subject. At 242c3a4 that held only for those before it in the log.
- **Test.** `TestNewSetpointOvertakesTheBacklogOfANewCommand`, an expected failure.

## Why it stays open

Failed attempt: giving the new order the priority of its old predecessors. It then waited behind the backlog of every subject (Z24). Not tried: letting the new orders of other subjects go first.
