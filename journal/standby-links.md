# Standby links

Figures are simulated on seeds 1 to 5, unless stated otherwise. No run had a violation.

## Problem and choice

A handshake after a late [checkpoint](checkpoints.md) left a surrounded NB-IoT or UHF station no time for retries. Since c854fd3, slow peers, and peers whose neighbors
have lately failed them, keep links to two witnesses. A witness names each new order there, and serves it only after the neighbors have had their time.

## Results at 593c00c

Other changes landed in between, so the gain of standby links alone is unknown. Before, five of the first 20 runs exceeded 20 s.

| scenario | slowest small order at 100 kbit/s or more, s | missed there | missed on NB-IoT and UHF |
|---|---|---|---|
| `hostile-hubs` | 8.7, 13.8, 8.1, 8.1, 6.9 | 0 | |
| `hostile-hubs-turning` | 17.7, 15.8, 14.7, **20.5**, 17.0 | 0 | |
| `hostile-hubs-full-witnesses` | 7.3, 9.6, 7.3, 10.0, 14.4 | 0 | |
| `hostile-hubs-only-witnesses` | 11.4, 7.3, 7.3, 15.0, 8.9 | 0 | |
| `insiders`, scale 0.2 | 5.9 to 7.7 | 0 | 5, 32, 35, 9, 25 |
| the same with one censoring witness of four | 6.6 to 12.3 | 0 | 21, 54, 10, 1, 14 |
| the same with one lying witness of four | 7.5 to 14.5 | 0 | 39, 67, 67, 21, 27 |

The run with a lying witness has more misses on slow links on every seed. [Hostile and dead witnesses](hostile-and-dead-witnesses.md) has the cause, and corrects the reading of the next figures.

## Rules that were dropped

Faster handshakes with witnesses, visits that displace a waiting neighbor attempt, a cross-check after an unserved offer, a later start of exposure,
and earlier standby links for distant, restarted or poorly connected peers. In seven combinations, `faults --slow-links --seed 1000 --count 250` missed 94 to 110
deadlines on 51 to 63 seeds, against 115 on 49 seeds without them. The three `insiders` rows summed to 399 misses instead of 427.
Neither gain is apart from the spread, and the combinations that adopted a restarted peer's first visit failed the test of replacing dead witnesses.

## Measured with those rules still in the build

- `basin-flood` at full size, seed 1, `duration_s` 240, with all witnesses killed at 45 s and started at 105 s: 19 large orders were late on NB-IoT, and nothing else.
  The busiest witness had 373 handshakes a second, sent 3.1 Mbit/s of checkpoint messages against a target of 2, and used 32% of a core against 12% at other wired peers.
  Those had at most 17 handshakes a second.
- `insiders` at full size, seeds 1 to 4: no miss at 100 kbit/s or more, and 56, 180, 120 and 43 below.
- `hostile-hubs` at scale 0.5 with dead witnesses: 587 to 1,185 misses, against 2,637 to 9,935 in the first release.
- `hostile-hubs` on 205 real processes, seed 1: no miss, and 2.2 s for the slowest small order against 3.2 s simulated. Medians were up to twice as long, on a host that delayed packets.

The overlay's guesses were disabled one at a time, at scale 0.05. Nothing was missed.

| disabled | slowest small order in `partition-churn`, s | in `eclipse`, s |
|---|---|---|
| nothing | 7.6 to 13.1 | 1.6 to 3.5 |
| test of total silence | 16.7 to 29.1 | 1.8 to 3.7 |
| starvation test | 5.4 to 15.1 | 1.8 to 6.1 |
| replacement of silent links | 6.6 to 13.1 | 1.5 to 3.5 |

The first is needed. The others stay until `hostile-hubs` with dead witnesses has been measured without each.
