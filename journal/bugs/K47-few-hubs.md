# K47: few hubs serve large orders late

- **Found by** the developers (models), in simulations; see [random-fleets.md](../random-fleets.md), which has the earlier attempts.
- **Symptom.** At a9935ea, 3 hubs of 2 Mbit/s deliver 4 bodies of 64 KiB to 60 stations in up to 34 s: 84 to 89 of 240 are late on each of 4 seeds (simulated). The bodies need 126 Mbit, and the hubs can deliver 161 Mbit at 20% loss.
- **Cause.** Leaves forward only whole bodies, and headers and surplus pieces take the remaining uplink.
- **State.** Open.
- **Test.** `TestFewHubsServeEveryStationInTime`.

## Fleet 20254 has not regressed

Both of its earlier results, 2,544 and 4,765 misses, recur on one commit (a9935ea, one run each):

| Variant | Misses | Sent by each hub |
|---|---|---|
| Unchanged | 2,461 | 164 MB |
| Warm-up 1 s longer | 4,483 | 131 MB |
| Hubs state their real uplink, not 0.3 of it | 2,421 | 162 MB |

This fits the guess that chance decides when a sample lifts a hub's stated uplink (`rateMeter.getLimit`). The estimates themselves were not traced.

## Why it stays open

Failed attempt: [random-fleets.md](../random-fleets.md) lists seven changes at overloaded hubs and their clients that were measured and not kept.

A trace of the test's seed 0 shows no idle time that a scheduler could use. A hub sends at its pacing limit of 1.94 Mbit/s from the first order until the last delivery, after 34 s.
A station received 254 pieces, of which it needed 246. For 60 stations at 20% loss, that is 18,450 packets of about 1,220 bytes, or 31 s of all three uplinks.
The last deadline is at 33.6 s, and the first at 30 s. Envelopes, offers, acknowledgements and the copies between the hubs take most of the difference.
The stations are behind symmetric NAT, so they cannot serve each other.
