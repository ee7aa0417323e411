# K52: a rotation in a burst delays small orders on UHF

- **Found by** the developers (models), in simulations; see [small-orders.md](../small-orders.md), which has the earlier attempts.
- **Symptom.** It did not show at a9935ea (simulated). `faults --slow-links --seed 7000604` passes. With 20 UHF stations, the latest small order of 12 seeds took 27.3 s. `basin-drill` with 40 UHF stations had 2 late small orders on each of 3 seeds, all after a restart (K50), and 1 or 2 without its rotations.
- **Test.** `TestRotationInABurstDelaysNoSmallOrderOnUHF`; its four seeds pass, and seed 13 fails.
- **Cause** (one trace, simulated). One of 60 seeds has 3 late small orders, and 1 without the rotation. The traced order was published 24 s before the rotation.
  On a full downlink, a stalling hub sent half of its envelope, and four single requests to others, 5 to 8 s apart, went unanswered.

## Why it stays open

Failed attempt: one more concurrent request after each failure left 1 miss instead of 3 on those 60 seeds, on the same seed. That is within the spread, so it was reverted.
[small-orders.md](../small-orders.md#overhead-and-rotations) has the attempts at the rotation itself.
