# A46: a step of the station's clock in an outage revived an expired command

- **Found by** an independent tester (a model) of the core.
- **Symptom.** A station had flagged a command as expired. Without an uplink, its clock was corrected by 8 s, and the bridge ran the command with `expiry_unknown`.
- **Cause.** Each step discarded the samples, since it may be a suspension, which the monotonic clock omits.
- **Fix.** Omitted time only makes the samples too early. So the time that enough clocks had reached survives a step as a lower bound, and decides where no majority does. The next round replaces it.
- **Test.** `TestStepOfTheOwnClockInAnOutageRevivesNoExpiredOrder` fails without the fix.
- **Limit.** A restart still forgets the samples, which is K11.
