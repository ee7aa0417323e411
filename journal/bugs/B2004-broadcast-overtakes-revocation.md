# B2004: a broadcast overtook a revocation

**Found by.** An independent tester (a model) of radio cells and tunnels, on real daemons.

**Symptom.** After a fade of 11 s, a radio station passed an order to a device on its LAN that had been revoked 9 s before that order.

**Cause.** A link sends no order until a head with revocations is acknowledged. A broadcast had no such barrier, and states no head.

**Fix.** The key is the barrier. Each revocation replaces it, and a station gets the new one only after it has acknowledged the head. It then waits for the revocation like any neighbor. Stations of the last release are protected too.

**Test.** `TestNoPathLetsAnOrderOvertakeARevocation`, which fails for cells without the fix.

**Cost.** A welcome for each station at each revocation, during which the shards pause: by the base's formula 0.3 s for each station at 9.6 kbit/s. A station whose transmitter is dead gets no orders after a revocation, like one on a link.
