# Returning on a saturated CPU

## Problem

In the [drill on 1,000 machines](cluster-drill.md), returning peers of one saturated machine got the small orders of 121 to 124 s only at 156 s,
after most older ones. That machine's record has the order of delivery at each of its eight returning peers (real). For peer 10050:

| time, s | event |
|---|---|
| 130.2 | started, 10 s late |
| 136.7 | has both rotations; live orders flow from 137.5 s |
| 144.7 | the orders of 133 to 130 s, and then those of 10 to 5 s |
| 146 to 155 | short runs from all over the gap |
| 155.5 to 156.3 | the orders of 127 to 99 s, as the machine recovers |

So the requests were newest first, but the responses were not. Packets reached the daemons up to 13 s late.

## Cause

1. A receiver stamps a packet when it handles it. A sender takes the CPU's delay for a queue, and shrinks its congestion window to two packets.
2. Only the first 4 KiB of responses bypass that window. The rest arrive at about five small orders for each round trip of 1 to 3 s.
3. The best partner was asked for the newest 32 KiB. Other partners got the older orders, and each sent its own first 4 KiB at once.
4. The timeout, 1.5 s and eight retransmission timeouts, came only after 15 s or more.

The first was read from the code; traces of simulated peers show its effect, and the other three. Wrong guesses: the chain and its seal pages had
arrived long before, no signature was checked twice (462 to 464 checks, as at the peers that stayed), and a slow processor alone keeps the order (`cpu` below).

The late start is mostly the runner's. On an idle core, a peer process takes 10 ms to load, 50 ms to expand the plan of 20,000 peers, and 7 ms
to start the daemon (real). It was left as it is.

## Simulated

`basin-drill` at a fortieth of its size, without the power loss. 50 peers of the region start at 130 s, in one of four conditions:

| model | condition |
|---|---|
| `jitter` | `jitter_ms` 1,500 |
| `pause` | for 45 s, paused for 0.3 to 2.2 s after each 30 ms of running |
| `cpu` | `verify_ms` 40, `fsync_ms` 100 |
| `plain` | none |

Seconds from the start until a peer has the newest 12 small orders that it missed, as median / p90 / worst:

| change | seeds | `jitter` | `pause` |
|---|---|---|---|
| none | 1 | 14.9 / 28.1 / 39.1 | 6.7 / 15.2 / 20.2 |
| A alone: small orders divided among the partners in shares of 4 KiB | 1 | 13.3 / 17.8 / 23.5 | 6.7 / 11.3 / 23.1 |
| B alone: the newest 32 requested again when overdue, if the downlink is idle | 1 | 12.8 / 17.5 / 25.5 | 7.9 / 12.1 / 20.2 |
| A and B | 1 | 12.1 / 16.1 / 19.4 | 6.7 / 14.1 / 23.1 |
| B limited by a budget instead, since the downlink looks busy after every pause | 1, 2 | 12.8 / 15.9 / 19.1 | 6.7 / 11.2 / 12.1 |
| and C: a second partner is queried sooner when round trips are long | 1, 2 | 12.6 / 15.5 / 18.9 | 6.7 / 9.4 / 12.1 |
| and D: the first query overlaps the chain fetch | 1, 2 | 11.1 / 14.3 / 18.1 | 5.4 / 6.7 / 9.4 |
| D's answer waits until its link is unblocked; A only for the newest 32 | 1, 2 | 11.8 / 15.4 / 20.5 | 5.4 / 7.9 / 11.2 |

The last row was kept: nothing that a blocked link says has an effect, and a long catch-up still prefers its fast partners. Seeds 1 to 3:

| model | before | after |
|---|---|---|
| `jitter` | 14.4 / 23.0 / 39.1 | 11.4 / 14.6 / 17.6 |
| `pause` | 7.9 / 14.1 / 23.1 | 5.4 / 7.9 / 11.3 |
| `cpu` | 9.2 / 10.3 / 13.0 | 8.7 / 9.8 / 10.9 |
| `plain` | 1.6 / 2.0 / 2.8 | 1.4 / 1.7 / 2.2 |

**Repeated timeouts.** These changes failed the test of a link at an eightieth of its nominal rate. It had passed by luck: 7 of 30 seeds failed
before, and 15 after, because large orders timed out together and started again. Doubling an order's timeout after each of its first two
timeouts left no failure, and cut the worst time from 4.8 to 2.1 times the minimum. The test now runs ten seeds.

## Real processes

`basin-drill` on loopback, with 40 s of warm-up and 190 s of duration. Old and new ran at the same time. Each cell is one seed.

| condition | version | missed deadlines | last live small order in the region, s |
|---|---|---|---|
| 69 peers on five cores. The 24 returning ones are stopped for their first 10 s, and then as in `pause` | before | 46, 9, 31 | 49.4, 34.3, 45.6 |
| | after | 1, 2, 8 | 31.4, 30.9, 28.7 |
| | after, with recent orders announced on new links (a later run) | 0, 0, 3 | 28.8, 28.1, 27.8 |
| 87 peers. The 32 returning ones share a core with three busy loops, at nice 19 | before | 0 | 13.9 |
| | after | 0 | 13.9 |
| 144 peers, all on one core | before | 0, 0, 917 | 20.0, 17.3, 52.5 |
| | after | 6, 0, 829 | 18.8, 15.9, 31.6 |

The last condition is not fixed. The relays are saturated too, and with seed 3 packets were up to 37 s late in both versions.

## Bodies are still slow

A large order comes from one partner, at two packets for each round trip; the three misses of the later run are such orders. Fetching them in pieces
from several partners (commit 53f3e79) cut the slowest whole catch-up of `jitter` from 103 to 61 s. It changed nothing in `pause`, and real processes missed
0, 0 and 13 deadlines instead of 0, 0 and 3, so it was reverted. Not tried: the kernel's receive timestamps in acknowledgements, which would remove cause 1.

## Cost elsewhere

Simulated, with no miss before or after. Slowest catch-up in seconds, for seeds 1 to 3:

| scenario | before | after |
|---|---|---|
| `regional-rejoin` at 0.04, 4G | 6.8, 6.6, 6.6 | 7.4, 6.9, 7.7 |
| LTE-M | 12.5, 15.0, 13.7 | 13.9, 14.2, 13.4 |
| `catch-up-mixed`, 4G | 31.9, 29.6, 29.3 | 30.5, 28.0, 28.4 |
| controller | 76.9, 79.2, 75.9 | 82.3, 76.5, 75.6 |
| weak 4G | 238.8, 218.7, 235.6 | 239.9, 222.7, 230.8 |
| `missed-rotations` at 0.25, asleep | 55.6, 55.1, 56.3 | 55.2, 54.5, 55.2 |

The first row is worse for all three seeds, with the same median; the cause was not isolated. Received bytes are within 1.5%. `faults --count 500` passes.
