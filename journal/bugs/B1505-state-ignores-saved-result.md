# `state` ignored a result that `coverage` had saved

**Found** by an independent tester (a model), on real processes of 29166018. After any earlier state survey, the command was `unconfirmed`.

**Cause.** The reader loaded saved results only for rows that it thought needed them.

**Fix.** It reads the whole [record of results](../record-of-results.md).

**Test.** `TestResultOfASurveyOfOrdersFollowsAnEarlierState`.
