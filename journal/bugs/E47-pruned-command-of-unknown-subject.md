# E47: with witnesses of the second release, a setpoint undid a later command that they had pruned

- **Found by** an independent tester (a model) of the ordering and reopening fixes.
- **Symptom.** A wiped station got "open" but not the later command "close", which every peer had pruned, and ran "open".
- **Cause.** Those witnesses list a command without its subject. Such an entry held setpoints during the recovery, and was ignored at its end.
- **Fix.** It counts for every subject, unless another witness lists it with its subject.
- **Failed attempt.** The first form also counted the marker with which a recovering witness ends a page, and so skipped setpoints among present peers. Seeds 3 and 8 of `TestRandomFaultSchedulesKeepPromises` showed that.
  A marker is recognized by the order just below it. If no peer can serve that order, and it is not the station's own bound, the earlier setpoints are still skipped and reported.
- **Tests.** `TestPrunedCommandOfUnknownSubjectIsUnavailableForEveryEarlierSetpoint`.
- **Cost.** Until a witness is upgraded, such a station skips and reports the earlier setpoints of other subjects too, since no answer tells them apart. The README lists that with Q31.

## Why it stays open

Failed attempt: counting the commands of ended generations too caused [F46 and F48](F46-F48-abandoned-command-withholds-setpoints.md), which take only plain use.
Those witnesses list a pruned command and an abandoned one alike. `TestUnavailableCommandOfAnEndedGenerationWithholdsOnlyItsSubject` has the expected failure.
