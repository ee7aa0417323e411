# K48: hostile hubs isolate stations while all witnesses are down

- **Found by** the developers (models), in simulations; see [hostile-and-dead-witnesses.md](hostile-and-dead-witnesses.md), which has the earlier attempts.
- **Symptom.** At a9935ea, with 18 hostile hubs, 3 honest relays and 70 stations, 4 seeds miss 20 to 120 deadlines each (simulated).
- **Cause.** A station whose neighbors are all hostile has no evidence of what it lacks.
- **State.** Open. No further fix was tried.
- **Test.** `TestHostileHubsDelayNoOrderWhileAllWitnessesAreDown`.
