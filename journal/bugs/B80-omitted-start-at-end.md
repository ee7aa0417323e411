# B80: the upgrade ran the setpoints that `start_at_end` had ignored, if a later start omitted the flag

- **Found by** an independent tester (a model) of the clients and connectors. It is the remainder of [F42](F42-upgrade-runs-ignored-setpoints.md).
- **Symptom.** Under the second release, a consumer was created with `--start-at-end` and later started without it. The upgrade handed it its group's setpoint from before its creation.
- **Cause.** The state has only the options of the last opening, so the ignored setpoint looked like one of a group that was joined later.
- **Fix.** If the consumer was opened more than once, a setpoint before its first handout is no sign of a join, and is not fetched again if it is pruned. The upgrade reports it instead.
- **Test.** `TestUpgradeReportsSetpointFromBeforeAStartAtEndThatALaterOpeningOmitted`.
- **Cost.** Such a report takes a dismissal. A real join whose standing setpoints all precede the first handout leaves the same state, so those are reported instead of run ([Z5](Z5-group-change-during-upgrade.md)).
