# R8: a survey never resumed after an outage of over 30 s

- **Found by** an independent tester (a model) of the control room's commands.
- **Symptom.** After the operator's peer was cut off for 35 s, its survey ran to the timeout without further receipts.
- **Cause.** As in R7, with the session's timeout instead of an eviction. The test showed a second cause: a leaf that forwards lost its subscription with its link or its relay's session, and nothing renewed it.
- **Fix.** A later round resumes the survey. A relay announces one round to each leaf whose link is younger than the survey, and to every leaf after a resumption.
- **Test.** `TestSurveyResumesAfterAnOutage` and `TestSurveyResumesAfterARelayRestarts`. Both failed before the fix.
- **Cost.** One announcement for each such link. In simulated runs of `quorumcast-lab survey scenarios/basin-flood.json --scale 0.008`, seeds 301 to 304, no leaf reached 2 kB and no row was wrong, before or after. The lists were exact after 13, 15, 20 and 14 s before, and 13, 11, 19 and 11 s after.
