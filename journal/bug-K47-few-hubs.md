# K47: few hubs serve large orders late

- **Found by** the developers (models), in simulations; see [random-fleets.md](random-fleets.md), which has the earlier attempts.
- **Symptom.** At a9935ea, 3 hubs of 2 Mbit/s deliver 4 bodies of 64 KiB to 60 stations in up to 34 s: 84 to 89 of 240 are late on each of 4 seeds (simulated). The bodies need 126 Mbit, and the hubs can deliver 161 Mbit at 20% loss.
- **Cause.** Leaves forward only whole bodies, and headers and surplus pieces take the remaining uplink.
- **State.** Open. No further fix was tried.
- **Test.** `TestFewHubsServeEveryStationInTime`.
