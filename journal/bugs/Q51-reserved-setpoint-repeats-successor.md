# Q51: after a crash and a change of groups, an acknowledged setpoint ran again

- **Found by** an independent reviewer (a model) of the changed tests. The model of `TestActuatorEndsAtOrderInForceUnderRandomHistories` had avoided the case with an orderly stop.
- **Symptom.** A station applied a setpoint, got an older one of that subject, crashed, and started with other groups. Its consumer got the applied one again as attempt 2, against P73.
- **Cause.** After a crash the reserved entry counts as handed out, even if it was superseded on arrival. The applied setpoint then was no longer the subject's last handout.
- **Fix.** A reservation does not cover a setpoint that follows a successor in the log. The rule uses signed times, because discounts are unknown when the state is loaded, and it must give the same answer before and after the crash.
  A skip that rests on a discount is saved instead; without that, a crash alone repeated the correction.
- **Tests.** `TestAppliedSetpointDoesNotReturnAfterACrashAndAChangeOfGroups`, `TestCorrectionDoesNotReturnAfterACrashThatFollowsAPostdatedOrder`, and the model, which no longer stops in order. All three fail without the fix.
- **Cost.** One write for the handout of a correction, and one for the skip of a postdated order. While a discount or a pin is in force, a handout scans the entries of its subject (not measured).
- **Limit.** If the consumer made no request between a postdated order's arrival and the crash, the disk equals that of a station which ran it before it had a discount. The correction is then repeated, as that station needs.
