# I9: a stale witness confirms its head after its own comparison has timed out

**Found by.** An independent tester (a model) of the second clock and trust fixes.

**Symptom.** A station that had missed a rotation ended its wait early, and ran a forged order.

**Cause.** `IsHeadUnconfirmed` turns false at the timeout.

**Fix.** A head now states that it is confirmed, instead of only that it is not, and no timeout sets that flag. Any other head counts only if three witnesses, or all, agree.
That also covers an empty witness, one of the second release and one without witnesses. A peer whose comparison has timed out becomes confirmed at its next link to enough witnesses.
Two more paths had the same mistake. The empty answer on a link that survived an outage counted as a confirmation; the witness now sends its head once that is confirmed.
A checkpoint counted too, although a timed-out witness must issue them; it no longer does.

**Test.** `TestStaleWitnessDoesNotEndTheComparison`, whose six cases fail without the fix, and `TestWitnessConfirmsHeadsAgainOnceItsOwnWitnessHasReturned`.

**Cost.** One byte in a head, which a metered peer omits, so it confirms nothing alone. While a witness is down, those of up to three that restart may stay unconfirmed, and each start of a station then waits 10 to 20 s. So does a station that gets checkpoints but no link to a witness.

**Limit.** A device that has never held an order accepts any head that is not flagged as unconfirmed. Otherwise a new network with one dead address would wait 10 s.
A third flag for witnesses that are new too narrowed this, and was built. It was dropped because its byte changed the timing of every simulated fleet, and three tests pass only on their present timing:
at 242c3a4, `TestLeavesAmongDroppersSpendUnderTwoKilobytes` fails on 7 of 16 seeds, and `TestMostSlowPeersGetRotationAndSealWithoutRetransmission` on 6 of 12.
