# F72, Q81: an inferred join made the upgrade run an ignored setpoint, and retry a failed one

- **Found by** an independent tester (a model) of the delivery fixes, on real processes. Q81 was a developer's lead, and is shown by its test only.
- **Symptom.** A consumer had passed a setpoint of its group under a narrower filter. The upgrade ran that group's setpoint from before `start_at_end` (F72), and retried one whose failure was final (Q81).
- **Cause.** The passed setpoint is evidence of a join, so the inferred view lacks the group, and its update reopens every unsettled setpoint of that group.
- **Fix.** The upgrade reports each passed setpoint that `start_at_end` may have ignored, whatever the view. The update of an inferred view takes a failed or reported setpoint for one that matched.
- **Tests.** `TestUpgradeRunsNoSetpointFromBeforeAnOmittedStartAtEndForAnInferredJoin` and `TestUpgradeRetriesNoFailedSetpointForAnInferredJoin`.
- **Cost.** After a real join, a restarted consumer's setpoints from before its first handout are reported instead of run ([Z5](Z5-group-change-during-upgrade.md)). Both histories leave the same state.
