# K61: an understated rate delays bodies

- **Found by** the developers (models), in simulations; see [stated-rates.md](stated-rates.md), which has the earlier attempts.
- **Symptom.** At a9935ea, the only miss of `faults --seed 30047` is a body that is 6 s late at a peer that states 0.28 of its rate. 20 such peers miss deadlines on 2 of 12 seeds (simulated). Behind NAT, links of 14 and 60 kbit/s missed none at factors of 0.25 to 0.7.
- **Cause.** Not traced.
- **State.** Open. No further fix was tried.
- **Test.** `TestUnderstatedRateDelaysNoOrder`.
