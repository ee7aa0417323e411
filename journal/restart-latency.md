# Delivery just after a restart

All figures are simulated, at 20% loss.

## Problem

In `basin-flood`, the only 4G peers that took more than 2 s for a small order were public routers that had restarted
less than 2 s before its publication: typically 3 to 3.5 s, and once 12.9 s.

## Method

`basin-flood` at a fortieth of its size, without NB-IoT and UHF, for 130 s. Four times, 35% of the routers and 10% of the
wired peers lose power for 25 s, and four small orders follow within 1.6 s of their start. One seed has 100 restarts of routers.
A restart's latency is that of its worst small order published in its first 2 s. It comes from the peers' logs (`--log`, with
temporary lines for the start and the end of the comparison), counted from 70 ms before the first delivery at any router.

## Where the time went

| Cause | Evidence in traces |
|---|---|
| The comparison of heads waits for the last handshake, up to 3 s | The orders had arrived within 1 s. One dial in a few hundred needed seven initiations, whose interval grew from 0.2 to 0.7 s |
| A partner that claims to be ahead and never answers | Each held up the next query for 1.4 s |
| Full honest hubs had given the router's slots away | About one refusal for each restart. The replacement costs another handshake, and is often an attacker, since those always have a slot. One router lost all four hubs that way, had eight hostile links, and got its orders from leaves after 3.9 s, and after 4.8 s at its next restart |

The first guess, that catch-up of older orders was in the way, was wrong: they arrive in the same round trip as the new one.

## Changes

Seeds 1, 2, 7 and 11: 400 restarts. Three of these seeds were picked for their bad baseline, so a repeat alone would look somewhat better.

| Version | p90 | p99 | worst | over 2 s | refusals for each restart |
|---|---|---|---|---|---|
| Before | 1.59 s | 2.80 s | 3.05 s | 24 | not counted |
| A: a starting relay repeats initiations twice as often, without backoff | 1.18 s | 1.89 s | 2.41 s | 2 | 0.86 |
| B: a second partner is asked after one retransmission timeout if the listing is short | 1.37 s | 1.86 s | 2.28 s | 3 | 1.03 |
| C: a full relay admits a relay that returns from an outage | 1.31 s | 1.87 s | 3.05 s | 1 | 0.16 |
| A and B | 1.17 s | 1.52 s | 4.80 s | 2 | not counted |
| All three | 1.15 s | 1.36 s | 1.72 s | 0 | 0.08 |

The final version limits A to chosen neighbors. B first allowed a listing of 20 ms of the downlink, which failed the test that
eight partners send each listing once; it now allows 4 ms. Seeds 1 to 12, 1,200 restarts:

| Version | p50 | p90 | p99 | worst | over 2 s |
|---|---|---|---|---|---|
| Before | 1.06 s | 1.49 s | 2.39 s | 3.05 s | 37 |
| Final | 1.06 s | 1.08 s | 1.29 s | 1.98 s | 0 |

The floor is the comparison's minimum of 1 s. A dial that is never answered still costs up to 3 s.

## Not done

Ending the comparison earlier, with six or eight heads, was rejected without measuring: attackers answer first, so the
handshake that is still open is the one that matters. A only makes that handshake finish sooner.

## Cost elsewhere

Nothing was missed in the following, before or after. Slowest catch-up, one seed unless stated:

| Scenario | Before | After |
|---|---|---|
| `regional-rejoin` at 0.05: 4G, LTE-M | 9.4 s, 16.2 s | 7.1 s, 15.0 s |
| `eclipse` at 0.05 | 3.2 s | 2.7 s |
| `partition-churn` at 0.1, seeds 1 to 5 | 14.6, 11.5, 12.3, 19.9, 15.1 s | 18.8, 12.7, 13.1, 14.3, 13.1 s |
| `catch-up-mixed`: 4G, controller, weak 4G | 28.8 s, 77.2 s, 232.7 s | 31.6 s, 78.9 s, 232.1 s |
| `idle` at 0.02: bytes sent by a peer | 115 kB | 114 kB |

`faults --count 400` passes.

In `basin-flood` at 0.1, the worst small order at a router fell from 2.57 s to 1.07 s. In the same run one UHF peer missed a small
order (30.7 s; 27.9 s before), 90 s before any restart. Slow links miss deadlines in both versions: a fleet with 550 NB-IoT and UHF
peers had 29 misses before and 20 after, over four seeds.
