# G42: the dashboard kept an order confirmed after a late command had undone it

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A command was published after a later setpoint of its subject. The gate ended at the command, and `coverage` of the setpoint failed, but the dashboard showed no exception.
- **Cause.** Stations report the reversal for the order that was undone. `findSuccessors` ignored commands, so that order was not surveyed again and kept its counts.
- **Fix.** The survey of a command includes the later orders of its subject, of both kinds.
- **Test.** `TestSurveyOfALateCommandIncludesTheOrdersThatItMayUndo`.
- **Cost.** Such a survey names more orders.
