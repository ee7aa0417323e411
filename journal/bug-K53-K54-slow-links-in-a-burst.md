# K53, K54: slow links miss the extended deadline in a burst

- **Found by** the developers (models), in simulations; see [late-bodies.md](late-bodies.md), which has the earlier attempts.
- **Symptom.** At a9935ea, 30 UHF stations beside lying and stalling hubs miss 9, 0, 1 and 4 deadlines on 4 seeds (K53). 40 NB-IoT stations without hostile peers, at a mean loss burst of 3 packets, miss 4, 0, 0 and 0 (K54). Both are simulated.
- **Cause.** Duplicates, surplus pieces and false offers fill the downlink. The one miss of the full `basin-flood` was not rerun or traced, so the reduced K54 has its link and symptom, but perhaps not its cause.
- **State.** Open. No further fix was tried.
- **Tests.** `TestSlowStationMeetsDeadlinesBesideHostileNeighbors`, `TestBodiesInABurstReachNarrowbandStationsInTime`.
