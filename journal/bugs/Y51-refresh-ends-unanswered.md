# Y51: a survey stopped asking a station that had not answered

**Found by** an independent reviewer (a model) of the survey tests, on other seeds of `TestSurveyResumesAfterARelayRestarts` and `TestShortSurveysDoNotStopARunningOne`. All figures are simulated.

**Symptom.** A station behind a UHF leaf, with 20% loss, had applied an order. The operator still had `pending` 2 minutes later on 5 of 100 seeds of the first test, and on one after 5 minutes.

**Cause.** The operator listed a station with an unfinished state for a window of 3 to 10 s, and then omitted it for up to a minute, whether it had answered or not.
On that route a round or a receipt often takes longer than the window. The station then never saw itself listed, or a forwarder dropped its receipt because the next round no longer listed it.
The repair of a wrong route ([Y42](Y42-survey-receipts-loop.md)) also needs a further round that lists the station.

**Wrong guess.** The short surveys play no part: without them, the second test failed on 17 of 100 seeds, and with them on 12.

**Fix.** The window stays open until a newer receipt arrives, or the same one again. It is never shorter than before, so a replayed receipt gains a relay nothing new. Only the operator's peer changes.

**Tests.** `TestRefreshLastsUntilTheStationAnswers`, and `TestSurveyResumesAfterARelayRestarts` with 40 seeds. Both fail without the fix. Of 200 seeds of the latter, none fails with it.

**Cost.** A station whose answers are lost is polled until one arrives, like a station that has never answered.
