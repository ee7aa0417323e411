# A73: a skip under an earlier filter made the upgrade run a setpoint that `start_at_end` had ignored (partly open)

- **Found by** an independent tester (a model) of the MQTT and delivery fixes, on real processes. It is a remainder of [B80](B80-omitted-start-at-end.md).
- **Symptom.** Under the second release, a consumer with `--start-at-end` skipped an expired setpoint of pump/1. Later starts omitted the flag and that subject. The upgrade ran a setpoint from before its creation, without a report.
- **Cause.** `findStartBySkipCount` ([F71](F71-restart-hides-pruned-setpoint.md)) found no entry for that skip under the present filter, and attributed it to the ignored setpoint.
- **Fix.** That bound applies only to a pruned setpoint; any other from before the first handout is reported. A setpoint outside the filter uses up the count if it has an expiry or a successor.
- **Test.** `TestUpgradeRunsNoIgnoredSetpointForASkipUnderAnEarlierFilter`, which has the expected failure.
- **Cost.** More setpoints from before the first handout of a restarted consumer are reported instead of run: one that it skipped as expired under wrong clocks, and a pruned one that such a setpoint outside the filter follows.

## Why it stays open

Proof: a restarted consumer has counted one skip. The log has a pruned setpoint before its first handout, and a later pruned one outside its present filter or groups.
In one history the filter never changed, and the first was skipped as pruned, so it is owed (F71, F82). In the other `start_at_end` ignored the first, and an earlier filter or group matched the second.
The state is the same. Reporting both would withhold the setpoint in the first history, which takes only a disk cap and a restart; the second takes an omitted flag and a changed filter or group too.
