# K24: coverage can call a station that has the order `unconfirmed` (open)

- **Found by** the project's simulator and by reasoning (`journal/surveys.md`, `journal/survey-starvation.md`).
- **Symptom.** A relay whose only honest neighbors are leaves sends no receipt if its relay neighbors withhold the survey.
- **Cause.** Leaves do not forward rounds. They cannot know that a neighbor is still pending, and the neighbor cannot know that a survey runs.
- **Failed attempt.** With every leaf as a forwarder, the station was confirmed. But the leaves of `TestLeavesAmongDroppersSpendUnderTwoKilobytes` spent 15,171 to 25,650 bytes
  in virtual time, against the promised 2,000. The change was dropped. Not tried: a leaf that tells its relays only the nonce, and fetches one round for a relay that lacks it.
- **Remaining case.** No survey of finite duration can rule out that every copy of a receipt is lost.
- **Test.** `TestSurveyReachesARelayWhoseOnlyHonestNeighborsAreLeaves`, an expected failure.
