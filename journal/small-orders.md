# Small orders on a full downlink

At the peak rate, one copy of each envelope takes about a third of a UHF downlink (9.6 kbit/s), and small orders came over 30 s late.
Everything here is simulated, on reduced fleets of about 300 to 400 peers with the events of the full scenario:
`slow-burst` with 120 UHF and 60 NB-IoT peers, `insiders` with 80 and 60, and `basin-drill` with 50 and 35.
The first table and the first list of failures used an earlier reduction of `slow-burst`, so compare only within a row.

## Where the downlink goes

Bytes a second at the mean UHF peer, from 45 to 125 s of seed 1. The link carries 1,200.

| | `slow-burst` | `insiders` | `basin-drill` |
|---|---|---|---|
| all packets | 1,069 | 1,098 | 1,176 |
| first copies of envelopes | 399 | 350 | 342 |
| duplicates of envelopes | 22 | 37 | 57 |
| pieces | 325 | 326 | 145 |
| offers, without packet headers | 53 | 55 | 55 |
| rotations and seal pages | | | 48 |
| packets a second | 3.5 | 3.8 | 5.1 |

In the traced misses, a clump of orders had filled the modem's 4 s queue. An attempt then takes 5 to 7 s, and the queue drops
responses on top of the 20% loss. Further copies for one order lengthen the attempts of all others.

## What helped

The table of bytes above and all runs from seed 200 include all four changes.

| change | gain |
|---|---|
| Offers state their true age at each transmission, and an order that is already superseded does not wait for further successors | not measured alone |
| A leaf uploads a new body to one relay at a time | 4 KiB published on UHF: median from 25 to 11 s, worst from 72 to 19 s |
| Live envelopes have their own window, hedges share it equally, and bulk data yields | from 24 late in 16 runs to 21 in 32, together with the first row |
| A peer ends its subscriptions while a full downlink has a backlog, since pushes bring the newest order and not the most urgent. With it: one hedge for each failure, a window factor of 1.9, a header deadline of 16 s and a shorter push lifetime | in 32 runs, late from 21 to 3, and above 25 s from 81 to 24 |

The last row was repeated on fresh seeds 100 to 107, where its gain is smaller. Late small orders went from 3 to 1 in `slow-burst`,
stayed at 5 in `insiders`, and went from 997 to 1,121 in `basin-drill`. The shorter push lifetime alone is within the spread.
With the rate estimates of bd779b3 too, seeds 200 to 209 had no late small order in `slow-burst` or `insiders`. The mean p99 on UHF
was 12.5 and 13.9 s. Those runs had 110 and 221 late bodies, all on NB-IoT: about twice to three times as many a run as before that commit and e29d832, which hardened the staller.

## What failed

- At most two sources in the first attempt: NB-IoT became much worse.
- A wide window without equal shares: 32 to 36 late, because the copies timed each other out.
- No gain: a congestion gate from timestamps, a larger uplink share for requests, fewer copies of requests, retransmitting offers
  with the next batch, and a penalty for late pushes. A doubled offer period was worse.

| seeds 200 to 209, late small orders | `insiders` | `slow-burst` |
|---|---|---|
| unchanged | 0 | 0 |
| a source's rank falls with each silent round | 2 | 0 |
| the same, with a smaller penalty for a failure of the same order | 1 | 0 |
| an order that has failed twice gets its hedges before newer orders get a first request | 12 | 0 |
| rows 2 and 4, with a window that follows the available rate | 15 | 0 |

In `basin-drill`, seeds 200 to 204 had 1,406 late small orders. A smaller window while the chain is awaited gave 1,435, and a window that
follows the available rate 1,809. Sending no reconciliation query while the downlink is overloaded gave 692, with fewer on each of the four
worst seeds. That rule is in the product, and lets one query pass every 30 s.

## Overhead and rotations

These runs use the first 130 s of the reduced `basin-drill`, with both rotations and 50 UHF peers. One seed has 0 to 200 late small orders,
so only a halving stands out in 25 seeds. Each row has its own seeds.

| change | runs | late small orders |
|---|---|---|
| Offers are not acknowledged on a slow link, except by its present and former pushers | 28 | 527 to 262, with no exception |
| That, and the pause of reconciliation | 13 | 371 to 212 |
| The scheduler fetches the rotation and its seal pages; pages are also rebuilt from verified headers | 13 | 212 to 142 |
| Two sources at once for those | 15 | 232 to 204 |
| The cost of a source includes the attempt that its failure wastes | 15 | 204 to 134 |
| One window factor of 1.5; a response bounds the queue delay; a head has no copy | 15 | 134 to 121, and the mean p99 from 22.7 to 20.5 s |

Offers were the surprise. A full queue delays acknowledgements past the timeout, so each of nine neighbors retransmitted up to 15 offers
at a time. Without the exception for former pushers, `TestFalseOffersCostASlowPeerNoDeadline` lost an order on 1 of 60 seeds.

Nearly every remaining late order had waited for a rotation. One link sent it reliably, with copies and early pages: 3 to 4 kB at once into
a queue of 4.8 kB. That took 8 to 22 s and a fifth of the downlink, for 1 kB of data. Sending fewer copies, canceling the response, and
choosing a better link each stayed within the spread, so the fetch moved to the scheduler. The exchange remains for longer gaps and forks.

Closing a neighbor that offers and does not serve during a backlog was within the spread in those runs, which have few liars. In 22 runs of
a reduced `insiders` at 56 orders a minute, it cut late small orders from 52 to 21, and all misses on UHF from 139 to 53. Keeping silent links
during a burst, and unacknowledged notices, did nothing there.

No gain: a stricter limit on offer packets, requests to blocked links, and not counting
requests to poor sources. Giving up on a response 2 s sooner doubled the misses, because timestamps understate a standing queue.

`TestSupersededOrderDoesNotWaitForANewerSuccessor` failed on 7 of 200 seeds: two lost responses made the only neighbor
count as making false offers, and its deferred responses were then ignored. They now count, and none of the 200 fails. Two wrong guesses
changed nothing: letting suspect orders take turns, and a burst for speculative requests.

## Open causes

1. A rotation in a burst still overloads UHF. The reduced `basin-drill` has about 8 late small orders a run, and about 1 without rotations.
2. In two traces of `insiders`, three liars took over a quarter of the downlink with offers, listings and acknowledgements,
   and were closed only 40 s after they had turned.
3. A slow peer that restarted 30 to 70 s ago has few neighbors and no standby link. Among about 500 seeds of `faults --slow-links` from
   3100000, five had a late small order: 3100376, 3100442, 3100468, 3100507 and 3100509.

## A slow publisher

Of 1,600 seeds of `faults --slow-links`, 20 had a late small order. In seven of the 19 that were traced, the only live neighbor's
unacknowledged offer was lost. Offers are therefore unacknowledged only while the last 30 s of orders take a fifth of the downlink.
In five, the order was published on a slow link. That led to a test that nobody had made: 20 small orders in a minute from a UHF peer,
a sixth of its uplink, among 12 relays of which four die. Every relay requested every order, and the responses shared the uplink.

| simulated, 100 seeds | median of the latest order | seeds with a miss |
|---|---|---|
| before | 54.8 s | 97 |
| relays take turns for an envelope, as for a body | 40.2 s | 64 |
| no second response while the first is queued, alone | 40.9 s | 87 |
| both | 29.1 s | 51 |
| both, and offers to only two relays once the pushes have used the budget | 20.2 s | 37 |

The uplink is still full in the remaining seeds: storage requests, successor headers and retransmissions to dead links take half of it.
Longer intervals between direct offers were within the spread.
Serving beyond the turns while the push budget lasts, and pushing the envelope with each direct offer, each raised the misses to over 50 seeds.

A UHF peer that was two rotations behind once took 75 s to get them, because the exchange asked four dead links in turn. The scheduler
therefore fetches up to three rotations, each named by its parent.
