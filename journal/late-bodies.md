# Late bodies on slow links

All figures are simulated.

## Problem

A deadline allows a body half of the downlink. NB-IoT receives 1.4 to 2.0 bytes for each delivered one, so little idle time is affordable.
In one traced miss of `slow-burst`, no piece arrived for 6 s, while unanswered requests and three stalling hubs held the whole window of 13 kB.

At 7e0646a, seeds 2, 3 and 4 have 1, 0 and 3 late bodies in `basin-flood --scale 0.04`; 88, 66 and 6 in `slow-burst --scale 0.3`; and
49, 18 and 3 in `insiders --scale 0.15`. Of 600 seeds of `faults --slow-links --seed 60000`, 123 fail, with 147 late bodies.

## Options

Each of 245 seeds of `slow-burst`, cut to 101 peers, ran with a random half of the options and with the other half. A regression gives each option's own
effect on the square root of the number of late bodies (mean 2, standard error 0.1), and on the p99 of small orders.

| option | late bodies | NB-IoT / UHF p99 |
|---|---|---|
| 1.5 times the window while the downlink has no queue | -0.52 | +0.6 / +1.1 s |
| the same, only for bodies that are due within 25 s | -0.46 | +0.3 / +0.2 s |
| one more copy of each body request; a second one | -0.19; -0.27 | within 0.1 s |
| a weight of 10 instead of 3 on a source's excess delay | +0.32 | +0.1 / +0.1 s |
| a pacing gain of 1.7 | 0.00 | +0.4 / 0.0 s |

A rule that chose the request copies from the loss rate failed three tests of `peer`, two of them with an overloaded downlink, and was dropped undiagnosed.
Within two standard errors were: smaller or earlier margins, strict deadline order, no first proof, keeping a body live when its header is late,
and presuming more or fewer holders.

## Decision

A body that is about to be due goes first, has the larger window, and spreads its last attempts over several sources. On the runs above, that leaves
0, 0 and 1 late bodies; 64, 45 and 4; and 26, 23 and 5, with 3 late small orders in all instead of 2. Of the 600 seeds, 92 fail, with 64 late bodies.
Late catch-up after a return rises from 61 pairs on 27 seeds to 85 on 26.

## Catch-up

The last peer's time in seconds, on seeds 1 to 3. Neither version misses a deadline.

| | 1d30abd | 7e0646a |
|---|---|---|
| `catch-up-max` | 56.8 to 56.9 | 52.5 to 52.9 |
| `catch-up-mixed`: 4G / slow CPU / weak 4G | 29 to 30 / 76 to 78 / 223 to 244 | 27 to 34 / 84 to 86 / 201 to 214 |
| `regional-rejoin --scale 0.2`: 4G / LTE-M | 7.0 to 8.0 / 14.4 to 15.2 | 4.0 to 4.9 / 12.3 to 14.3 |

## The tail in `basin-flood`

A fleet of 1,000 peers with 400 each on NB-IoT and UHF, whose witnesses were killed, had a late body on 9 of 21 seeds. Every traced NB-IoT peer
had a leech as its neighbor. The leech filled its uplink, so the copies of its requests left interleaved. A source compared a request only with
the previous one, and sent every piece twice. It now remembers eight. On 11 seeds with many leeches, that cut the p99 of bodies by 8 to 9%,
and closing the leech sooner by a further 3 to 4%. Two UHF peers got a small order after a minute, because their pusher had died and the
other offers were lost. A neighbor now repeats its unacknowledged offers when it is first subscribed to. With all three changes, and those that
landed beside them, none of 33 fresh seeds had a miss.

A single pusher during a backlog of bodies saved 2% of the bytes, and made bodies 3% later. A longer grace period, and a lower priority
for successor headers, changed nothing.
