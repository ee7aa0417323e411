# K47: few hubs serve large orders late

- **Found by** the developers (models), in simulations; see [random-fleets.md](random-fleets.md), which has the earlier attempts.
- **Symptom.** At a9935ea, 3 hubs of 2 Mbit/s deliver 4 bodies of 64 KiB to 60 stations in up to 34 s: 84 to 89 of 240 are late on each of 4 seeds (simulated). The bodies need 126 Mbit, and the hubs can deliver 161 Mbit at 20% loss.
- **Cause.** Leaves forward only whole bodies, and headers and surplus pieces take the remaining uplink.
- **State.** Open. No further fix was tried.
- **Test.** `TestFewHubsServeEveryStationInTime`.

## Fleet 20254 has not regressed

Both of its earlier results, 2,544 and 4,765 misses, recur on one commit (a9935ea, one run each):

| Variant | Misses | Sent by each hub |
|---|---|---|
| Unchanged | 2,461 | 164 MB |
| Warm-up 1 s longer | 4,483 | 131 MB |
| Hubs state their real uplink, not 0.3 of it | 2,421 | 162 MB |

This fits the guess that chance decides when a sample lifts a hub's stated uplink (`rateMeter.getLimit`). The estimates themselves were not traced.
