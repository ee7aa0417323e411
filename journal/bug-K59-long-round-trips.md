# K59: long round trips delay orders after a start or an eclipse

- **Found by** the developers (models), in simulations; see [link-acceptance.md](link-acceptance.md), which has the earlier attempts.
- **Symptom.** At a9935ea, `faults --seed 20141` has 5 late bodies, by up to 11 s. 20 stations with a round trip of 15 s, started 60 s before a burst, miss 5 deadlines on 1 of 4 seeds (simulated).
- **Cause.** New links take several round trips.
- **State.** Open. No further fix was tried.
- **Test.** `TestLongPathDelaysNoOrderJustAfterAStart`. The eclipse has no reduced test.
