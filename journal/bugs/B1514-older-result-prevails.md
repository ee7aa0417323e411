# An older `pending` prevailed over `applied`

**Found** by an independent tester (a model), on real processes of 29166018. A state survey had run while `coverage` waited.

**Cause.** A rounded time was compared with an exact one.

**Fix.** Results follow their arrival and the station's revisions. Times are rounded only for output.

**Test.** `TestLaterResultPrevailsInSurveysThatOverlap`.
