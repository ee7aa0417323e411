# T7: a fork caused bans instead of an alarm

**Found by.** An independent tester (a model) of trust and ceremonies.

**Symptom.** Unchanged daemons banned each other when a short partition healed.

**Cause.** An envelope overtook the head of its branch, and was checked against the other branch.

**Fix.** An invalid signature of a generation that the link has not claimed to share only closes the link. The next handshake reveals the
fork.

**Test.** `TestEnvelopeThatOvertakesTheHeadOfAForkRaisesAnAlarmAndNoBan`.

**Cost.** A forger that claims an old head avoids the ban, but needs a handshake for each attempt.
