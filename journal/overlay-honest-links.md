# Peers with few honest links

All figures are simulated, at 20% loss.

## Problem

In `basin-flood`, one 4G or LTE-M peer in a run sometimes took 2.4 to 11.6 s for a small order, and in earlier builds up to 35 s.
The reports showed three moments: the first order, the seconds after the power cut, and the restart of the routers.

## Method

Two reduced fleets make those events common. Both have `basin-flood`'s link classes, without NB-IoT and UHF.

- **Outage**: 1,600 peers. 41% of the hubs and 60% of the other public relays are hostile. 40 small orders start at 5 s, and 30% of the honest
  public relays lose power at 40 s. We count the peers behind NAT whose slowest order exceeds its target (4G: 2 s, others: 5 s).
- **Restart**: 1,300 peers, with 30% of the hubs hostile. Four times, 35% of the routers and 20% of the honest hubs lose power for 35 s,
  and small orders follow their start at once. We count the routers' restarts, about 700, by their slowest order of the first 2 s.

Latency counts from the first delivery anywhere. Each figure is over seeds 1 to 7. Any change alters the links that later peers get, so counts below ten are noisy.

## Causes

| trace | cause |
|---|---|
| An LTE-M peer with no honest link got its first orders from a staller, after 5.7 and 10.2 s, as at full size (6.3 and 11.6 s) | The starvation test was off until a peer had seen an order |
| A 4G relay with two honest links lost both, and waited 8.6 s | Three useful links were enough, stallers included. Their late envelopes also passed the starvation test |
| A starving peer opened seven links, and kept only hostile ones | Its silent and dead links still held its first slot indexes, so full honest relays refused it |
| A restarted router had honest hubs after 0.3 s, and an order after 2 s | The order had passed the hubs just before the links opened, so nobody offered it, and reconciliation waited for it to arrive |
| A restarted router had eight hostile links | Inbound links had made it content, and the replacements that it does make were saved up to 10 minutes later |

The first suspect, that stallers use up the budget of the starvation test, explained none of the traced peers. But false announcements could have used it up,
so the test that follows an unanswered probe no longer draws on it.

## Changes

Each row includes those above it. The first row already has the [cheaper probes](overlay-failure-detection.md#probes-of-full-relays) and the
[query after a restart](overlay-sampling.md#size-of-the-book).

| outage fleet | late before the cut | worst | late after it | worst |
|---|---|---|---|---|
| before | 4 | 13.2 s | 31 | 14.4 s |
| starvation test at the first order | 4 | 6.4 s | 31 | 14.4 s |
| no credit for 20 s for a link that withheld an order | 5 | 5.7 s | 30 | 17.9 s |
| three useful hubs, and six useful links at a relay behind NAT | 5 | 6.4 s | 12 | 14.3 s |
| a new link gets announcements of the last 5 s | 3 | 5.2 s | 6 | 7.5 s |
| a starving peer claims its first slots; that lost credit counts only in the starvation test | 5 | 6.2 s | 9 | 5.5 s |
| early save; one more hub and one public relay fewer behind NAT | 0 | | 1 | 3.3 s |

The third row failed: it also replaced an honest router that had been late once, which was the peer's only source. Its reduced form has no measured gain of its own.
The last row's gain before the cut comes from the hub. Repair cannot meet a target of 2 s, since the test alone takes over 1 s, so only the choice of links before the first order does.

| restart fleet | over 1.2 s | over 1.5 s | over 1.9 s | worst |
|---|---|---|---|---|
| before | 17 | 5 | 2 | 2.7 s |
| three useful hubs | 27 | 3 | 2 | 53.8 s |
| announcements on a new link | 14 | 2 | 2 | 53.0 s |
| all changes | 12 | 1 | 0 | 1.5 s |
| with every outage 15 s later: before | 26 | 6 | 3 | 44.2 s |
| the same, all changes | 17 | 0 | 0 | 1.4 s |

The 53 s are one router with eight hostile links, whose next outage began before it had found others. It led to the early save, which was not measured alone.

## Slow leaves

An NB-IoT or UHF leaf needs 10 s or more for a new link. With five hubs, of which 20% are hostile, one leaf in 150 has fewer than two honest ones; with nine, one in 50,000.
Slow leaves now choose nine hubs and one relay behind NAT, still ten links. Hubs were nearly full at 60,000 peers, so they keep 100 further slots for slow leaves,
of which 50 are used. That freed the shared slots for one more hub at the other peers that have few inbound links.

Slow leaves by their number of honest, running hubs. The runs have `basin-flood`'s fleet and power cut, a short history, and at full size no order above 4 KiB.

| fleet | time | 0 | 1 | 2 | 3 | 4 | more |
|---|---|---|---|---|---|---|---|
| before, scale 0.1 (672 leaves) | 0 s | 0 | 3 | 27 | 133 | 280 | 229 |
| | 20 s | 0 | 3 | 27 | 133 | 279 | 230 |
| | 65 s | 1 | 22 | 79 | 196 | 247 | 127 |
| nine hubs alone, scale 0.1 | 0 s and 20 s | 0 | 0 | 0 | 1 | 4 | 667 |
| | 65 s | 0 | 0 | 2 | 10 | 37 | 623 |
| all changes, full size (6,720 leaves), seed 5 | 0 s and 20 s | 0 | 0 | 2 | 11 | 81 | 6,626 |
| | 59 s | 0 | 0 | 0 | 0 | 3 | 6,717 |
| | 65 s | 0 | 0 | 1 | 15 | 160 | 6,544 |

At scale 0.1 the cut happened to take 16% of the hubs. At full size, every slow leaf got its nine hubs, and a hub had 357 links, about 280 of them in its 300 shared slots.
The slowest small order took 0.8 s on 4G and 2.2 s on LTE-M. On a fleet with 400 slow leaves and all of `basin-flood`'s events, they received up to 2% fewer bytes than before, on each of six seeds.

The price is diversity: a slow leaf is safer than before while less than about 40% of the hubs are hostile, and less safe above that (calculated).

## What is left

A peer whose neighbors are all droppers has no evidence of it, and misses every order until its next visit. That happened in 2 of the 63 runs of the outage fleet.
By calculation, about one full-size run in twenty starts with a peer that has no honest relay; a staller or an honest leaf among its neighbors then reveals the orders.
A hint of the newest order in each pong could find it, but pings within the 30 s deadline would cost a metered peer 11 MB a month. That is not built.
