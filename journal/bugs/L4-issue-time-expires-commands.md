# L4: an order under an hour ahead expired valid commands

**Found by.** An independent tester (a model) of the clock and witness fixes.

**Symptom.** One order from a workstation in the wrong time zone made every station skip commands with a lifetime of 30 minutes.

**Cause.** It was too little ahead for a discount, and its issue time overrode the clocks.

**Fix.** Three clocks that agree outweigh it.

**Test.** `TestThreeClocksOutweighAnIssueTimeUnderAnHourAhead`.

**Cost and limits.** With two clocks, which may be slow alike, the issue time still decides.

The remaining case is a known issue, with the expected failure `TestTwoClocksOutweighAnIssueTimeUnderAnHourAhead`.

`publish` was silent about it. It now warns, and the API sets `possibly_expired` (`TestPublishCallsNoCommandExpiredThatTheClocksCallValid`). The exit status stays 0, because every station with three clocks runs the order,
and a failure would invite a second command (I1). Refusing an issue time that three clocks put over 5 minutes ahead was not built: three clocks that are slightly slow would then block every order.

## Why it stays open

Proof: a station and its only witness in reach read 10:00. The log has a command that expires at 10:30, and an order that was issued at 10:59. In one history both clocks are right, and the drafting clock was fast.
In the other it is 10:59, and both clocks stopped for the same power cut (S3). The bytes and readings are the same. The first demands the command, and the second forbids it. The station asks for a third clock, and without one takes the reported skip.
