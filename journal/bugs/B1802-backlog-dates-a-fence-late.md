# A backlog at the witnesses dated a fence up to 11 s late

**Found** by an independent tester (a model), on real processes of 29166018. A command that was drafted 6 s after the start was `fenced` at 9 of 299 stations.

**Cause.** `Answer.HeldFor` omitted the time in the socket, so that time widened the known time, whose upper end dates a fence.

**Fix.** `HeldFor` includes the datagram's age. An overstated age would date a fence too early, so no age reaches back beyond a forward step of the wall clock. A late answer states the time only if at most 1 s of its round trip is unexplained. On real processes the fences were then 0.15 s after the start at the median, and 0.46 s at most. At a load average of 330 on 32 cores, where starting the stations took about 20 s, they were 0.57 and 7.83 s after each process was spawned. A witness of the earlier release still widens the time, so upgrade the witnesses first.

**Test.** `TestBacklogInTheSocketOfAWitnessDatesNoFenceLate`, `TestForwardStepOfTheWallClockAgesNoDatagram`.
