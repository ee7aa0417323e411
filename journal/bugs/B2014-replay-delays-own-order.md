# B2014: a replay left out a station's own order

**Found by.** An independent tester (a model) of radio cells and tunnels, on real daemons.

**Symptom.** A station had missed an own order and then 1,100 for other devices. The own order had not run after 3 minutes.

**Cause.** A replay took the newest 1,024 orders regardless of their targets, and the comparison waited for its end.

**Fix.** It takes the station's own orders first, among the newest 65,536, and fills up with the others.

**Test.** `TestReplayStartsWithTheOwnOrdersOfAStation`, which was an expected failure.

**Cost.** A join can make the base examine 65,536 index entries in place of 1,024.
