# F41: a survey blocked a restored station whose consumer was stopped

- **Found by** an independent tester (a model) of the delivery and witness fixes. The fix of [E51](E51-restore-erases-reversal.md) caused it.
- **Symptom.** With 1,000 unread recovered commands, `coverage` of 500 applied orders locked the core for 51 s. An urgent order for another consumer took 42 s, and the station was `unconfirmed`.
- **Cause.** `FindResult` applied all unread entries anew for each surveyed order, and searched the subject for each unread command.
- **Fix.** It applies only the entries of the order's subject, and only if they can change that order's outcome: it is a restored setpoint, part of the subject's reversal, or the latest command with a result.
  Those are a few orders per subject. A cache was not tried, because assessments change without a change of the consumer's state.
  The urgent order then took 0.3 s on real processes, also with 500 applied and 1,000 unread commands of one subject (0.8 s of CPU time).
- **Test.** `TestSurveyAfterARestoreAssessesUnreadCommandsIndependentlyOfItsOrderCount`, which counted 3,160 assessments for 40 orders of one subject before the fix.
- **Cost.** None. For each of those few orders, and for `status`, the work is still the subject's unread commands times its orders, until the consumer has read them.
