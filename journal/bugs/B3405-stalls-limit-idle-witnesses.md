# B3405: brief stalls cut an idle witness to its minimum admission rate

**Found by.** An independent tester (a model) of overload, on real daemons. It was a regression of the fix of [B1807](B1807-mass-recovery-collapses-witnesses.md).

**Symptom.** The witnesses were stopped for 1 s in every 2.5 s, and used 1.5% of a core. Of 400 new stations, the median one ran the setpoint after 51 to 55 s, and the last after 169 s.

**Cause.** One datagram that had waited 0.5 s counted as an overload. The limit is half of the sessions just established, and a stall has none.

**Fix.** A delay is an overload only if the socket has not been empty in 0.5 s of reading. It was empty if a datagram arrived after the previous read.
A backlog that grows from saturation is already that old when its delay reaches 0.5 s. The manual now says which rate is halved.

On real daemons, one run each: the median station took 1.2 s, and the last 4.2 s. In the case of B1807, all 300 stations had recovered after 16 s.

**Test.** `TestBriefStallsOfIdleWitnessesDoNotLimitARecovery` fails without the fix.

**Cost.** A saturation that begins with a stall is limited 0.5 s later. A stall still counts as an overload if it overflows the socket, or begins while a datagram is queued.
