# Slow peers whose neighbors keep failing

## Problem

With `-slow-peers 4`, nearly every run of the [promise check](promise-check.md) missed deadlines on NB-IoT and UHF, about 2% of them. A real run takes seven minutes and
leaves no trace of messages, so its timeline was rebuilt as random scenarios: 12 fast and 4 slow peers, an order every 3 s, and 38% of the fast peers down at any time.
They are now `quorumcast-lab faults --slow-links`. A seed takes half a second, and the misses for each run were close to the real ones.

Unless stated otherwise, figures are simulated with a script that preceded that command. They are **missed deadlines at slow peers, summed over seeds**, and two runs of
equally good builds differ by about 15%. *Neighbors* never fails a slow peer; the other three variants add kills, partitions or empty disks of slow peers.

## Steps

Each row has the steps above it; 150 seeds.

| Step | Neighbors | Kills | Partitions | Empty disks |
|---|---|---|---|---|
| b419a13 | 383 | 942 | 599 | 2,125 |
| A leaf is dialed only after a pong, and slowly | 147 | 586 | 318 | 1,254 |
| Backfill, restored transfers, a first subscription without delay | 140 | 343 | 220 | 854 |
| Probes of successors, and no slowdown for a feeder that has stopped | | 227 | 189 | 855 |
| Reconciliation leaves a silent partner | | 134 | 156 | 335 |
| Feeding visits, pings to six addresses, leaves as the last resort | 25 | 60 | 105 | 190 |

The first step was the largest, and nothing had pointed to it. A restarted relay with few neighbors dialed the UHF peers, and repeated its initiation at the pace of a fast link. That filled
their downlink for 4 s at each restart.

What a step gains alone, as misses without and with it:

| Step | Variant, seeds | Without | With |
|---|---|---|---|
| No slowdown for a feeder that has stopped | Neighbors, 250 | 230 | 97 |
| A new feeder must acknowledge its subscription in time | Neighbors, 250 | 97 | 76 |
| So must a probed one | Neighbors, 250 | 65 | 48 |
| Feeding visits | Empty disks, 150 | 314 | 190 |
| Pings to six addresses | Kills, 150 | 109 | 60 |
| Leaves as the last resort | Kills, 150 | 85 | 60 |
| Offers expire after 12 s | Partitions, 150 | 85 | 68 |
| No further links while four are young and the downlink is busy | All faults, 500 | 378 | 313 |
| Catch-up at the feeder, behind live bodies | All faults, 500 | 534 | 449 |
| A visit does not replace a neighbor link | All faults, 500 | 445 | 402 |
| Old orders are withheld from UHF | All faults, UHF only, 600 | 288 | 203 |
| A feeding visit lasts while it is the feeder | All faults, 600 | 336 | 287 |
| Queued writes wait for their seal page, and a shorter first ping interval | All faults, 600 | 291 | 226 |
| Copies in retransmissions of rotations and pages | Five rotations, 600 | 1,043 | 790 |
| The newest seal pages precede the rotation | Five rotations, NB-IoT only, 600 | 251 | 178 |
| Three copies of queries, and a shorter silence | All faults, UHF catch-up only, 1,500 | 95 | 49 |

Several of these differences are within the noise. Those steps stayed because a trace showed the fault that they remove.
The exact [recovery](recovery.md) costs about a sixth more misses, through its polls and digests.

With `quorumcast-lab faults --slow-links --count 600`, **537 seeds fail at b419a13 and 129 at a3bde9f,** with 238 missed deadlines.

**Bursts with stalling hubs probably got worse.** On 400 UHF peers, seeds 11 to 26:

| Build | Missed deadlines | Seeds with a miss |
|---|---|---|
| b419a13 | 230 | 4 |
| e6cd163 | 393 | 8 |
| a3bde9f | 432 | 8 |
| With an unanswered feeder that keeps its score | 515 | 6 |
| With a whole reply time before the penalty for an unanswered probe | 830 | 9 |
| Without the answered probe in `hasOutlivedFeeder` | 590 | 9 |
| With both of the last two | 585 | 9 |

One seed gives half of each sum, so the four seeds that guided the steps above were too few. The cause is not known. With bursts of three losses, seeds 1 to 3 have 20 misses at b419a13,
9 at 6715386 and 61 at b7e46c2. `basin-flood` itself, whose hostile hubs drop, misses nothing on seeds 1 to 5 at b7e46c2.

## An empty disk, a backlog and a burst

Here no neighbor fails: 20 NB-IoT and 20 UHF peers start on empty disks 75 s before a burst, as in [recovery.md](recovery.md#results). Missed deadlines in 12 seeds, NB-IoT / UHF.
Single seeds vary so much that a factor of two means little.

| Build | 600 small orders behind | 1,000 mixed orders behind |
|---|---|---|
| b419a13 | 18,296 / 1,748 | 359 / 64 |
| 6715386 | 7,033 / 659 | 65 / 59 |
| Longer answers, and 20 s of lookahead (kept) | 120 / 147 | 86 / 47 |
| The same with 10 s of lookahead | 627 / 380 | |
| Also: catch-up is canceled at a former feeder | 338 / 421 | 24 / 6 |
| Also: the feeder is queried first, a query outlasts silence, and an unanswered feeder keeps its score | 160 / 268 | 45 / 21 |

An answer listed 0.4 s of the downlink, and a round trip takes 2 to 4 s, so the link waited for listings. The last two rows were dropped, since each gains in one column and loses in the other.
In the remaining misses, the peer has often chosen a dropper as its feeder, and catch-up from other senders fills its downlink, which excuses that feeder for about 15 s.
Not tried: pausing such catch-up while live orders are missing.

## Faults that affected every peer

The traces showed four that no slow link is needed for.

- **An accepted order was dropped if a rotation overtook it** while delivery was held, and its seal page had not arrived. Only reconciliation brought it back.
- **A visit to a bootstrap peer replaced the neighbor link** that was being opened to the same address, and was then closed as finished.
- **The retransmission of an old digest replaced a newer one.** In an entirely restored fleet, 6% of 300 runs then waited minutes for the next periodic digest. None does now.
- **A suspension counted as a round trip,** of up to 15 s in a handshake. The timers that derive from it grew accordingly, and a peer stayed isolated for 45 s.

## What failed

| Attempt | Result |
|---|---|
| Preferring the successor that was heard last | A tenth fewer failed seeds, but stalling hubs are always heard last: 128 misses in four bursts on 400 UHF peers, against 19 without it and 53 before. Removed |
| Withholding old orders from NB-IoT too | 80 small misses against 43: it has room for both |
| Probing after a quarter of the feeder's limit, with a shorter timeout | No clear gain here, and four times as many deliveries within 12 s of their deadline in a burst |
| Announcing the last 8 or 15 s on each new slow link | No gain, or worse |
| Treating unanswered links as dead in the overlay, in four forms | No gain: the handshakes cost as much as they save |
| Keeping every feeding visit for 30 s | 470 against 303 |
| Counting an envelope that waits for the chain as served | No gain |
| A deeper catch-up queue at the feeder; a window of 12 pieces | No gain, or worse |
| Preferring old links as feeders | No gain. It would also have favored the one peer that the check never fails |
| Copies of all short retransmitted control messages; less backoff on an idle link | No gain |

Two of these steps were wrong at first, and only a second kind of scenario showed it. The detection of a suspended process also fired when a timer's deadline was simply in the past,
so relays withheld new orders: these schedules hardly changed, while a burst on 400 UHF peers went from no miss to 916 in eight seeds. And a publisher announced its last minute of orders
to every new slow link. The [review](slow-link-review.md) found three more.

## What remains

The misses have no common cause left. In the window of a typical one, the feeder changes twice, which costs UHF about 8 s each time, with the pieces that were in flight.
Just before the last steps, a UHF downlink that missed a 4 KiB order spent 20% of that window idle, 37% on live envelopes and pieces, 12% on short packets and 14% on fragments
that were lost or repeated. NB-IoT was idle for 55 to 68%: it runs out of round trips, not of bytes.

Not tried: two feeders at once on NB-IoT while there is no backlog; pieces that fit one UHF packet, which the signed format does not allow; and an age in each offer, which would let a slow
peer order its work by deadline instead of guessing.
