# The end of a fleet's survey made a station dark after 3 s

**Found** by an independent tester (a model), on real processes of 29166018. The station had been asked again in the shared survey.

**Cause.** The end timed out every open request of its stations.

**Fix.** It times out only its own requests.

**Test.** `TestEndOfASurveyLeavesALaterRequestItsOwnTimeout`.
