# B49 and Q42: after a lost disk, a setpoint could undo a command that was not decided yet

- **Found by** a developer (a model), with the property test `TestActuatorEndsAtOrderInForceUnderRandomHistories` and by reading. An independent tester (a model) of the clients showed the inquiry on real processes, as B49.
- **Symptom.** A setpoint was handed out although a later command of its subject had run on the lost disk. Either the setpoint was published late, and the command was still in the backlog, or the witnesses were still being asked about the command.
- **Cause.** Only recovered setpoints waited, and only for the transfer.
- **Fix.** Any setpoint waits for a listed command of its subject, and for the inquiry about one ([Q31](Q31-U22-command-overtakes-recovered-setpoint.md)).
- **Test.** `TestNewSetpointWaitsOnlyForACommandOfItsSubject` and `TestSetpointWaitsForTheInquiryAboutALaterCommand`.
- **Cost.** Such a setpoint waits as long as that command does.
