# G48: a restore reported an applied setpoint as skipped

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A backup held an applied setpoint, a later command of its subject, and a setpoint of that subject for another group. After the restore the station had `command_skipped`, and `coverage --applied` failed.
- **Cause.** A restore reopens a setpoint that another group's may have replaced after the backup. That removed its result, and the repetition was then skipped, since it would undo the command.
- **Fix.** A setpoint that was issued before a command with a result cannot have run after it under any groups, so it reopens nothing.
- **Tests.** `TestRestoreKeepsResultIfCommandFollowedSetpointOfOtherGroup`, and the restore that ends each history of `TestActuatorEndsAtOrderInForceUnderRandomHistories`. `TestRestoreKeepsResultIfSetpointOfOtherGroupFollowedCommand` is the expected failure.
- **Cost.** None.

## Why it stays open

Proof: let the other group's setpoint be later than the command. In one history the station kept its groups after the backup, and nothing is wrong. In the other it joined that group,
ran that setpoint, and lost its disk; the restore brings back the earlier certificate. Its actuator is then at an order that no longer targets it, and the repetition that
would correct this could undo the command, so only a report is right. The restored directory and the orders are the same in both, and the witnesses' answers name no groups.

A reviewer (a model) who had not written this proof accepts it, with one addition. A counter statement that named the groups would not close the case: in the second history the station may have got the setpoint
from a neighbor while it reached no witness, and the witnesses then hold the same statement in both. It would only let a station that has heard of other groups be sure.
