# K44: a lying neighbor delayed a catch-up on a slow link

- **Found by** the simulator, and confirmed by [an independent judge (a model)](K33-K39-K41-K42-K44-K46-threat-model-limits.md).
- **Symptom.** 40 orders of 4 KiB took 85 to 95 s at 25 kbit/s beside a neighbor that only withholds, up to 149 s with false timestamps, and up to 150 s with false heads (simulated, 10 seeds each).

## False timestamps: fixed

- **Cause.** The neighbor's timestamps showed a queue of up to 16 s, so catch-up fell to a fifth of the downlink. The prompt packets of honest links should have refuted that.
  They were ignored, because the least delay of a new link may include a queue.
- **Fix.** A link can hide no more of a queue than its least round trip, so its packets refute a longer one. The catch-up now takes 97 to 108 s.
- **Test.** `TestLyingNeighborCostsNoDeadlineNearThePromisedRate`, which fails without the fix.
- **Not kept.** Bounding each delay by the order of packets in a queue: no gain alone, and none on top.

## Why it stays open

Proof: the false heads are not the cause. A neighbor that reconnects every 5 s without any lie costs as much, 125 to 144 s. In a run of 131 s, it sent the station 136 kB of
handshakes, measurements and announcements, and honest peers sent 256 kB. Together that takes 125 s at 25 kbit/s. A sender can put such packets on the downlink whatever the station
answers, and the station can discard them only after they have crossed it. Refusing the reconnections would cure only an attacker that runs the honest program.
