# F71, F82: the upgrade fetched no pruned setpoint from before the first handout if the consumer had been restarted

- **Found by** an independent tester (a model) of the delivery fixes, on real processes. It is a regression of [B80](B80-omitted-start-at-end.md).
- **Symptom.** Under the second release, a capped station pruned a setpoint before its consumer's first order. After the upgrade it was `passed over by the consumer`, and never ran.
- **Cause.** After a second opening, every setpoint before the first handout counted as one that `start_at_end` may have ignored.
- **Fix.** `start_at_end` counts no skip. So a consumer that has counted N skipped setpoints was created before the last N setpoints of its groups and subjects that it has not got, and the upgrade uses that bound too, for pruned setpoints only ([A73](A73-skip-count-runs-ignored-setpoint.md)).
- **Test.** `TestUpgradeReopensOnlyThePrunedSetpointsThatTheSkipCountCovers`.
- **Wrong guess.** At first, setpoints of any subject used up the count, so the bug remained for a consumer with a filter (F82).
- **Cost.** The bound is too early if the consumer skipped a setpoint of a former group or filter from which it never got an order. Setpoints that it passed under a narrower filter use up the count, and a restored state has no such bound; the setpoint is then only reported, as in [Q73](Q73-filter-widened-before-the-upgrade.md).
