# One feeder for a slow downlink

## Problem

After [two passes of tuning](slow-downlinks.md), `basin-flood` still missed up to 14 deadlines in a run, all on NB-IoT and UHF. That entry blamed the
length of a repair and the lack of spare capacity. An account of where the downlink's time went showed otherwise (simulated, seed 4, mean peer):

| | envelopes | their duplicates | useful pieces | surplus pieces | small packets | hostile | idle |
|---|---|---|---|---|---|---|---|
| NB-IoT, 50 s of a backlog | 6.8 s | 3.4 s | 26.4 s | 3.0 s | 3.4 s | 2.1 s | 5.1 s |
| UHF, 120 s of a burst | about 43 s | about 4 s | about 22 s | 0 | 11.8 s | 13.8 s | 25.1 s |

UHF was idle for a fifth of the burst, on purpose: pieces from several senders queue in the network, where an envelope cannot overtake them, so the receiver
left headroom. NB-IoT's worst peers got five or six copies of one envelope. Both follow from having many senders and one queue that nobody can reorder.

## Design

One neighbor sends everything, so its queue is the only one, and it can be ordered. The price is that this neighbor can stop or cheat, so the other
neighbors' announcements audit it. [One scheduler](one-scheduler.md) has since replaced this.

All figures are simulated, on fleets with `basin-flood`'s events and 500 NB-IoT or 400 UHF peers. A cell counts the pairs that ended **within 0, 5 and 12 s of
their deadline**, summed over seeds 1 to 5. Each row has the steps above it.

| step | NB-IoT small | NB-IoT large | UHF small | UHF large |
|---|---|---|---|---|
| before (seeds 1 to 10, halved) | 0.5, 6, 260 | 2.5, 10, 200 | 0.5, 5, 90 | 2, 7, 16 |
| a feeder, judged by its own delivery rate (seeds 1 to 10, halved) | 30, 140, 2,090 | 24, 40, 155 | 1,640, 3,300, 8,300 | 66, 77, 97 |
| judged by the use of the whole downlink; the old feeder discards its queue | 0, 18, 1,791 | 1, 13, 149 | 4, 12, 205 | 0, 0, 0 |
| earlier and more generous requests to other neighbors | 0, 10, 654 | 11, 19, 159 | 89, 160, 394 | 6, 7, 8 |
| a budget for those requests; the sender orders by age and size; margins by deadline | 0, 12, 608 | 1, 7, 108 | 0, 2, 72 | 0, 0, 0 |
| a fixed window instead of a delay controller; grants of exactly what is missing while there is time | 0, 2, 166 | 1, 5, 68 | | |
| [nine hubs for a slow leaf](overlay-sampling.md), a successor that has been heard lately, fewer piece counts (together) | 0, 0, 25 | 1, 1, 73 | 0, 0, 10 | 0, 0, 0 |
| an advance of 20 pieces, aging of bodies, waiting for a live successor (together) | 0, 0, 80 | 0, 0, 21 | 0, 0, 7 | 0, 0, 0 |

Received over delivered bytes on NB-IoT fell from 1.56 to about 1.39, and bytes sent from 125 to 66 kB.

What each step gains alone, on eight seeds (1 to 5, 9, 11, 17), as pairs within 0, 5 and 12 s:

| NB-IoT without | small | large |
|---|---|---|
| nothing removed | 0, 0, 68 | 0, 0, 18 |
| margins by deadline (none at all) | 0, 0, 75 | 6, 17, 127 |
| the advance | 0, 0, 45 | 0, 0, 95 |
| aging (smallest body first) | 0, 0, 91 | 0, 0, 48 |
| the second copy on an idle link | 0, 0, 102 | 0, 1, 31 |
| postponing new links during a burst | 0, 0, 93 | 0, 2, 21 |
| the request budget | 0, 0, 53 | 0, 0, 19 |

The request budget matters on UHF: without it, a build that had 2 misses had 6.

## What failed

- **Judging the feeder by its own rate.** Whenever anything else filled the downlink, such as its predecessor's queue, the feeder seemed slow. Each replacement added
  a sender, and UHF peers changed feeders every 8 s for a minute.
- **Requesting elsewhere at the time of the feeder's first retransmission.** The answer always came after that retransmission, so it was pure waste.
- **A delay controller for the window.** One-way jitter of 1.5 s and a handful of samples put the base delay off by more than the target, and queues ranged from 0 to 5 s.
  The receiver's least round trip over all its links is a far better estimate, so it now states that in its subscription.
- **Bounding that estimate by the sender's own minimum.** A responder's handshake sample is too short when the confirmation is lost. A few peers in a thousand then ran at 75% for good.
- **A ping behind the last envelope,** to reveal its loss early: no measurable gain on either link (NB-IoT small: 73 without, 68 with). Removed.
- **An advance from every neighbor that is asked for an envelope.** On UHF, 4 KiB from each of several neighbors brought the misses back (2, 11, 61). It stays on NB-IoT.
- **Linear aging** doubled the median large order on UHF (31 to 58 s) for no fewer late ones. Quadratic aging gives 44 s.

Three faults were found only in traces of single peers. Three chance timeouts made a leaf treat its streaming feeder as unresponsive, and hold its grants back for 15 s.
An envelope that arrived late was counted into the wrong busy period, so its body got no margin. And a peer that had fallen behind gave every overdue body the largest margin,
which put it further behind.

Wrong guess: that a single source must be worse under a power cut. Its loss costs a peer about 8 s, which is less than the old design lost to duplicates and idle time in every burst.

## Faults found by an independent review

Simulated, on six relays and one slow peer with 20% loss and 50 small orders at the peak rate (`internal/peer/feed_defense_test.go`).

- **Batches of false announcements.** Three neighbors that each announced 60 false orders every 24 s made a UHF peer miss a deadline in 15 of 80 runs. One honest feeder
  after another failed, which used up both budgets. Letting an order count against only two feeders left 7 of 80. Also requesting such an order outside the budget,
  which exposes its announcers, left none. Not lowering the expected rate after such failures did not help (10 of 80, with the first step).
- **A feeder that sends slowly and pads the downlink** postponed all later requests with each envelope, without limit (1 of 10 runs missed). The delay is now bounded by what it delivers.
- **A feeder that withholds a quarter of the orders** was never replaced on NB-IoT, since only two orders at a time waited for the budget (4 of 100 runs missed). One now suffices there (0 of 100).
- **A replaced feeder discarded orders that only it had,** and nothing but reconciliation offered them again. It now announces them.

A 4 KiB order takes up to 53 s over three slow hops in a row, and took up to 66 s without feeders.

## Hubs that stall

In `basin-flood` the hostile hubs only drop, so they never announce and are never chosen twice. With the same hubs stalling instead, the design above was far worse than the old one.
A staller always has the freshest offer, so it looked like the safest successor, and each one in a row cost up to 14 s. Missed deadlines for each seed, as small / large:

| | NB-IoT, 500 peers | UHF, 400 peers |
|---|---|---|
| old design (4 seeds) | 0.3 / 3.5 | 2.5 / 5.8 |
| one feeder (4 seeds) | 119 / 38 | 112 / 11 |
| successors proven by a trial request; no request budget on an idle downlink (7 seeds from here on) | 1.4 / 5.9 | 22 / 3.3 |
| a trial with the first order; a second budget instead of none; no early failure while the downlink is full | 1.3 / 2.4 | 5.4 / 5.1 |
| piece counts without pieces fail a feeder; with the review's rule for false announcements | 0 / 1.1 | 40 / 4.6 |
| a true order clears the suspicion on its announcer's other offers | 0 / 1.1 | 3.1 / 1.4 |
| a fetch survives while only envelopes arrive; a new feeder's backlog counts from its request | 0.6 / 0.4 | 7.3 / 0 |

A single collapsed peer accounts for 10 to 30 misses, so the last two rows do not differ for small orders. What is left is a UHF link that replays, unbatched announcements of stallers
and the burst fill together, and two stallers in a row after the power cut. **That variant still misses deadlines.** Not tried: proving a standby during the burst, at about 3% of a UHF link.

Two more variants, measured before these steps on four seeds, as all misses with the old and the new design: losses in bursts of three packets, 108 and 28 on NB-IoT and 514 and 4 on UHF;
and no loss, none with either. A burst without any order above 4 KiB keeps UHF's deadlines at 30 s: on 200 peers the old design missed 182, and this one none on eight seeds, with three
pairs within 5 s. There the ping behind the last fragment did help (13 pairs within 5 s without it, 7 with), so it is back for fragmented messages. Margins of whole extra pieces made it worse.

## At full size

`basin-flood`, 60,000 peers, simulated. The old design missed 4, 8, 14, 11 and 2 deadlines on seeds 1 to 5. One feeder missed 1 on seed 2 at 65e9743, and none on seeds 1 to 5 at 91e4389.
The closest delivery of seed 4 had 0.1 s left, so this does not show that no seed misses.

## Orders that a rotation overtakes

With a neighbor failing every 12 s and two rotations, most late small orders had been issued just before a rotation. A trace showed five seal page requests in a row,
4.3 s apart: each request or its response was one packet, sent once. Missed deadlines, simulated with 8 slow peers:

| | seeds | all | small orders |
|---|---|---|---|
| before | 120 | 38 | 20 |
| the broadcaster keeps envelopes that wait for a seal page (reverted: the peer already does) | 120 | 34 | 18 |
| before | 300 | 95 | 36 |
| four copies of rotation and page requests, two of short responses | 300 | 48 | 4 |

What remains is nearly all bodies of 4 KiB. In the first 120 seeds, every late body was on UHF.

## A slow peer that has just returned

The [promise check](promise-check.md) found live orders up to 57 s late at slow peers that had just restarted: only reconciliation could find what was published while they connected.
Such a peer now asks its feeder for the last 30 s. Missed deadlines in 30 seeds, with 8 slow peers that are off for 14 s: 9 became 1 with a kept disk, and 77 became 40 with an empty one.
Without an address book, NB-IoT needs 20 s to reach its first neighbor, which leaves one attempt. Announcing 15 s to every new slow link gave 2 and 21,
but also acts in every burst, and was not measured at full size. Neither is a full fix.
