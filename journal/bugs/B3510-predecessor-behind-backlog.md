# B3510: a new command waited for the backlog of other groups

**Found by.** An independent tester (a model) of the wait for signed predecessors, on real daemons.

**Symptom.** A station on 25 kbit/s returned to 400 setpoints for other stations. A new command, which signed one in their middle, ran after 69 and 75 s.

**Cause.** The predecessor's header came in its turn of the catch-up.

**Fix.** While a command for this device waits, the missing header precedes the other old orders, from the second after a neighbor has listed it. Its body keeps its rank. Nothing is requested that no neighbor claims.

**Test.** `TestCatchUpFetchesASignedPredecessorFirst` fails without the fix. The tester's script now takes about 3 s.

**Cost.** No further traffic.

**Limit.** By reading: each header reveals only the next one, so a long chain of other groups' orders advances by at most one promoted header a second, beside the catch-up.
