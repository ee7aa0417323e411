# R11, H6: surveys were refused after the operator's clock was corrected

- **Found by** two independent testers (models), of the control room's commands and of recorded histories.
- **Symptom.** After one survey with a fast clock, every station beyond the operator's neighbors was `unconfirmed`.
- **Cause.** For an hour, forwarders took a survey for a replay if it began over 10 minutes before that operator's newest.
- **Fix.** The operator dates a survey by the time on which it agrees with its witnesses. A forwarder also admits a survey that is current by its own time, so either measure suffices alone.
- **Alternatives.** Without the comparison, a hostile relay could replay recorded surveys to use up the operator's rate limit. That was not built.
- **Test.** `TestSurveyIsAdmittedAfterTheOperatorClockIsCorrected` and `TestOperatorWithASlowClockDatesItsSurveyByItsWitnesses`. Both failed before the fix.
- **Cost.** The lockout remains where the operator's dates go back while no clocks of its witnesses agree, and are also over 10 minutes from the forwarder's time.
