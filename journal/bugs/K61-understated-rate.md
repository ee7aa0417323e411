# K61: an understated rate delays bodies

- **Found by** the developers (models), in simulations; see [stated-rates.md](../stated-rates.md), which has the earlier attempts.
- **Symptom.** At a9935ea, the only miss of `faults --seed 30047` is a body that is 6 s late at a peer that states 0.28 of its rate. 20 such peers miss deadlines on 2 of 12 seeds (simulated). Behind NAT, links of 14 and 60 kbit/s missed none at factors of 0.25 to 0.7.
- **Test.** `TestUnderstatedRateDelaysNoOrder`.
- **Cause.** In the test, not the stated rate. The traced peer had measured its true rate 38 s before the burst. With exact rates, 200 seeds have 34 misses on 18 seeds,
  against 24 on 15. The downlink is full, as in [K54](K53-K54-slow-links-in-a-burst.md). Seed 30047 was not traced.

## Why it stays open

Failed attempt: the three changes of K54 gave 98, 41 and 27 misses instead of 24 on 200 seeds (simulated), and were reverted.
