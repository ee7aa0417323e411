# G71: a survey of an older batch makes the dashboard flag a rightly superseded order

**Found by** an independent tester (a model) of the operator's tools, on real processes.

**Symptom.** With the batches {gate}, {gate, pump} and {pump}, "Survey now" on the first gave the second an exception, although `coverage --applied` of all three passed.

**Cause.** The survey added each successor's whole batch, but not the successors of that batch's other orders.

**Fix.** `selectSurveyedIDs` adds successors until none is missing, within the size of one survey.

**Test.** `TestSurveyIncludesTheSuccessorsOfEveryOrderInIt`.

**Cost.** Such a survey covers more orders.
