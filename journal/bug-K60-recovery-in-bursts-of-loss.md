# K60: bursts of loss delay a recovering station

- **Found by** the developers (models), in simulations; see [random-fleets.md](random-fleets.md), which has the earlier attempts.
- **Symptom.** At a9935ea, `faults --seed 20063` has 1 miss on a fast link, of 3 s. 30 wiped stations with a round trip of over 2.4 s, at a mean loss burst of 4 packets, miss 5, 12, 0 and 5 deadlines on 4 seeds (simulated; not traced).
- **State.** Open. No further fix was tried.
- **Test.** `TestRecoveringStationMeetsDeadlinesInBurstsOfLoss`.
