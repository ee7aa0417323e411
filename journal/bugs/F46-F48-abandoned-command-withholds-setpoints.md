# F46 and F48: one abandoned command made stations skip the setpoints of every subject

- **Found by** an independent tester (a model) of the fix of E47, which had caused them.
- **Symptom.** A command had missed a seal under the second release. A new station then skipped all earlier setpoints (F46). After the upgrade, so did a station that joined a group (F48).
- **Cause.** Those witnesses list an unsealed command as unavailable and without its subject, and the fix let it count for every subject.
- **Fix.** It counts only at a station that has lost a disk, for a setpoint that targeted it then, and if the command's generation had not ended.
- **Tests.** `TestUnavailableCommandOfUnknownSubjectWithholdsNothingFromANewStation` and `TestUnavailableCommandOfAnEndedGenerationWithholdsOnlyItsSubject`. `TestUnavailableCommandOfUnknownSubjectWithholdsNoSetpointOfAJoinedGroup` isolates the condition on targets.
- **Cost.** E47 remains for ended generations.
