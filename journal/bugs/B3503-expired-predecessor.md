# B3503: the wait outlasted the expiry of the predecessor

**Found by.** An independent tester (a model) of the wait for signed predecessors, on real daemons.

**Symptom.** Only the header of a command with a lifetime of 25 s had spread. The next command ran 280 s after that expiry.

**Cause.** No event reports an expiry, and the gaps were reviewed only at their timeout.

**Fix.** The gaps are reviewed every second while a command for this device waits. That also covers a known time that appears or changes later.

**Test.** `TestExpiryOfThePredecessorEndsTheWait` fails without the fix. In the tester's script the command now runs 0.2 s after the expiry.

**Cost.** One pass over the open gaps each second of such a wait.
