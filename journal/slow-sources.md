# The sources of a slow peer

All figures are simulated, at 20% loss. Misses are too rare to compare builds, so each cell gives three counts of (order, peer) pairs:
those with under 10 s to spare, those with under 5 s, and the late ones. The first count varies by about a fifth between equivalent builds.

## Problem

Nine of 1,500 seeds of `faults --slow-links` (from 6000000, at a72c05f) had a late small order at a connected peer. Traces showed five causes.

1. In seven, the order had been published on a slow link, and took 15 to 25 s to reach any relay. Its pushes went to neighbors that had been dead for 13 to 21 s.
   A live relay's request was then refused, because a dead one had the turn.
2. A slow peer closed a working visit to a witness, and then opened a standby link with a new handshake, sometimes to a dead witness.
3. A peer whose only live link was a standby link subscribed to dead neighbors.
4. In `insiders`, a UHF peer opened up to eight links in the first 30 s of a burst, and closed honest ones for them. The handshakes overflowed its queue.
5. Liars offered the same invented orders with a high age. Several claims counted as corroboration, so those went first, and honest neighbors were asked for them too.

## Changes, and what each gains

`faults --slow-links`, 600 fresh seeds from 6010000. Each row removes one rule from a build that had all of them.

| build | small: NB-IoT | UHF | fast | small, after a return | catch-up, after a return |
|---|---|---|---|---|---|
| a72c05f | 32/8/2 | 16/3/0 | 26/7/1 | 239/65/24 | 116/59/32 |
| all rules | 16/2/1 | 1/0/0 | 0/0/0 | 145/33/7 | 70/31/9 |
| no estimate of which neighbors are up | 21/2/0 | 3/0/0 | 2/0/0 | 116/31/12 | 87/49/17 |
| no third standby link when few are up | 27/8/3 | 8/2/0 | 4/1/0 | 172/41/7 | 159/84/48 |
| no pushes on standby links | 23/2/0 | 4/0/0 | 0/0/0 | 118/27/9 | 53/31/13 |
| dead neighbors may be second pushers | 24/4/1 | 0/0/0 | 2/0/0 | 109/21/4 | 74/40/26 |
| no visits to witnesses at a restart | 16/3/0 | 7/1/0 | 4/0/0 | 279/59/10 | 71/34/21 |

Only the third standby link and the visits at a restart stand out here. The estimate and the pushes also cut the nearly late bodies by about a quarter each.
The rule for second pushers is within the spread. It stays because it removes a subscription that cannot work.

Dropped, as within the spread: faster handshakes after a pong, no handshake without a pong, and a longer life for visits that push.
Never replacing a standby link by a neighbor link made bodies worse (284 nearly late against about 160), so only one that pushes is kept.

A fresh seed then showed a plain defect. A proof that stayed unsatisfied for four rounds discredited an honest witness, and the peer discarded its notices:
order 74 of seed 6010435 came 36 s late. Notices of a working standby link now always count.

For causes 4 and 5, a slow peer with both standby links and three live relays opens no link while its downlink is busy. An order counts as evident only if a witness,
or a source that answers, claims it. In `insiders` cut to 120 UHF peers, on seeds 21 to 30, small orders on UHF went from 33/8/1 to 5/0/0. The two were not measured apart.

## A slow publisher

The same 16 peers, with 14 orders in a row from each slow peer, one every 3 s. The counts are for fast peers.

| build | seeds | result |
|---|---|---|
| a72c05f | 60 | 111/62/44 |
| pushes go to the likeliest relays, and are repeated until one confirms | 60 | 209/70/40 |
| the same, without repetition except on a new link | 60 | 121/32/0 |
| pushes limited by the redundancy rule | 100 | 349/142/72 |
| also, storage requests and direct offers get 15% of the uplink | 100 | 6/0/0 |
| the same with 8% | 100 | 32/19/8 |
| 15%, one queued response for each envelope, and delayed offers (kept) | 200 | 3/0/0 |

Our guess that repetition would hide loss was wrong: the uplink was already full. Each order had drawn storage requests to up to eight links, with copies and
retransmissions, at a priority above the order itself. A job that waited for a dead witness kept that number at its maximum for all later orders.

## Bodies on NB-IoT

During a backlog in `insiders`, the downlink carried useful pieces and envelopes (51%), surplus pieces (10%), duplicate envelopes (12%), and offers and acknowledgements (13%). It idled for 12%.
We tried 25 options in fractional factorial designs, with 8 or 16 runs on each of 12 to 20 seeds. Exact first requests, fewer margins, one pusher, fewer hedges, longer timeouts, a longer offer period
and other ranking weights gained nothing or did harm. Only more credit helped, and it always cost small orders time.

| 50 NB-IoT peers, seeds 21 to 40 | bodies | small orders | their p99 |
|---|---|---|---|
| a72c05f | 1042/470/186 | 4/0/0 | 12.1 s |
| more credit while a body is at risk | 744/228/68 | 33/2/1 | 13.4 s |
| only after the downlink has idled | 878/327/121 | 3/0/0 | 12.1 s |
| only while the measured queue is short (kept, with a smaller factor) | 756/243/65 | 13/0/0 | 12.6 s |

Asking witnesses for such bodies gained as much at first, but little on top of this, and would make them servers. It was dropped.

## Still open

- An NB-IoT peer with one live link needs three or four round trips for an order that waits for a successor's header or a rotation. Two losses then make it late.
- Late bodies on NB-IoT remain common when two thirds of the neighbors are hostile. The surplus at the end of each body would need a code across bodies.
- Some virtual-time tests fail on other seeds than their own: `TestOverstatedDownlinkDoesNotChurnPushers` on 7 of 100 (4 before),
  `TestFirstVisitBecomesAStandbyLinkWithoutAHandshake` on 3 of 10 sets of four, and `TestSlowStationStaysCurrentWhenItsFeederFallsSilentAfterALoneOrder` on 2 of 10.
