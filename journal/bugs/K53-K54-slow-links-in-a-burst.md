# K53, K54: slow links miss the extended deadline in a burst

- **Found by** the developers (models), in simulations; see [late-bodies.md](../late-bodies.md), which has the earlier attempts.
- **Symptom.** At a9935ea, 30 UHF stations beside lying and stalling hubs miss 9, 0, 1 and 4 deadlines on 4 seeds (K53). 40 NB-IoT stations without hostile peers, at a mean loss burst of 3 packets, miss 4, 0, 0 and 0 (K54). Both are simulated.
- **Cause.** Duplicates, surplus pieces and false offers fill the downlink. The one miss of the full `basin-flood` was not rerun or traced, so the reduced K54 has its link and symptom, but perhaps not its cause.
- **Tests.** `TestSlowStationMeetsDeadlinesBesideHostileNeighbors`, `TestBodiesInABurstReachNarrowbandStationsInTime`.

## Why it stays open

Failed attempt: each of these was written, measured and reverted. All figures are simulated misses.

| Change | K53, 20 seeds | K54, 40 seeds |
|---|---|---|
| None | 107 | 29 |
| A margin in the last attempts, also for bodies that are due at the end of the backlog | 101 | 43 |
| The age of an offer includes the queue that timestamps hide | 110 | 27 |
| One pusher during a backlog of bodies | not run | 31 |
| A silent source counts as waste during a backlog of bodies too | 90 | not run |

None gains beyond the spread; one seed of K53 has 0 to 13 misses. K53 has none without its hostile hubs. In one trace of each, the downlink was
73 to 100% full from 10 s until the deadline, and pieces took under half of it.
