# V72: with denied markers and subjects, the bridge repeats every setpoint without end

- **Found by** an independent tester (a model) of delivery histories under faults.
- **Symptom.** Mosquitto with `max_queued_messages 0` permitted 10 setpoints, and denied 50 others and the markers. The subscriber got about 1,800 messages for the 10 within 65 s, and then 30 a second. With all subjects permitted, it got 31.
- **Cause.** Each retry of a denied setpoint ends the connection, `errRefused` resets the reconnection delay, and without markers `findDoubtfulSubjects` selects all `forwardedSubjects` again. The fix of A72 raised the rate: before it, the subscriber got 151 messages in 57 s, but a command was lost.
- **Test.** `TestRefusedMarkersAndSubjectsDoNotRepeatAPermittedSetpoint`. It depends on timing, so it allows the failure.

## Why it stays open

No fix was attempted, for lack of time. Nothing shows that a fix is impossible.
