# `state --survey` called its own peer's new order unexpected

**Found** by an independent tester (a model), on real processes of 29166018. The order was published during the survey.

**Cause.** Receipts were compared with the log as of the start.

**Fix.** The peer compares them with its present log, and the command reads the new orders at the end.

**Test.** `TestStateSurveyKnowsAnOrderThatIsPublishedMeanwhile`.
