# K52: a rotation in a burst delays small orders on UHF

- **Found by** the developers (models), in simulations; see [small-orders.md](small-orders.md), which has the earlier attempts.
- **Symptom.** It did not show at a9935ea (simulated). `faults --slow-links --seed 7000604` passes. With 20 UHF stations, the latest small order of 12 seeds took 27.3 s. `basin-drill` with 40 UHF stations had 2 late small orders on each of 3 seeds, all after a restart (K50), and 1 or 2 without its rotations.
- **State.** Still listed, since no fix was aimed at it and these fleets are small.
- **Test.** `TestRotationInABurstDelaysNoSmallOrderOnUHF`, which has not been seen failing.
