# Q82: a reversal under an earlier release stayed `applied` after the upgrade

- **Found by** an independent tester (a model) of the operator's tools, as a lead from a run on real processes.
- **Symptom.** Under the second release, a command ran after a later setpoint of its subject. The upgraded station was healthy, and coverage showed that setpoint as `applied`.
- **Cause.** Only a handout recorded a reversal ([U12](U12-catch-up-reverses-orders.md)).
- **Fix.** Those releases handed out the orders of a subject in the order of the log, so the upgrade derives the reversals from the results.
- **Wrong guess.** At first, only orders of the inferred view counted, which omitted those of a joined group.
- **Test.** `TestUpgradeReportsAReversalOfTheSecondRelease`. In three rounds of random procedures at 12 real stations, false `applied` results fell from 2 to 0, and the other findings were the same.
- **Cost.** The state does not show a retry or a hold that departed from the log's order. Such a reversal stays unreported, and one that it resolved takes a dismissal ([A75](A75-false-reversal-after-a-retry.md)). The result is only reported ([A76](A76-upgrade-deletes-retained-setpoint.md)).
