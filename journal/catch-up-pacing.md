# Pacing catch-up, and limiting what is served

Figures are simulated, at 20% loss, unless marked as real.

## Problem

Catch-up must fill the downlink or the processor, whichever is scarcer, while a live order still arrives in 30 s on the same link.
Priorities at each sender do not achieve that, because several senders share the receiver's queue.

A window alone cannot do both. At 20% loss a large message needs about six round trips, and a window of that size overflows the
queue when it opens. So requests are paced by token buckets for bytes and verification time, and the window only bounds memory.
The first version finished `catch-up-max` in 57 s (47 s is the floor); real processes took 57 s too.

## Whole orders or pieces

The design called for headers first. A listing already gives size and time, so orders travel whole, which saves a round trip,
12% of proofs and the encoding at the server. Pieces are used only where an order would occupy a link for more than 2 s.
Unverified byte ranges were rejected by argument: one bad range would cost the whole body, and name no culprit.

## Slow processors

Last `back_controller` of `catch-up-mixed`, whose signatures take 59 s:

| change | time |
|---|---|
| strictly small before large, before the stalling peers were hostile | 86 s |
| stalling peers hostile; one body in each round while the downlink is idle | 83 s |
| 92% of the core instead of 88%, and no searches between returning peers | 80–83 s |
| short transfers time out early if only their partner is silent | 77–84 s |
| random choice of the comparison partner | 76–78 s |

## Slow links

Six UHF and six NB-IoT peers return to 120 ordinary orders while ten live orders a minute arrive.

| change | result |
|---|---|
| pacing by size estimates | Live orders took up to 54 s. Estimates are 10% low at a 576-byte MTU, and live traffic came on top. |
| charging all received bytes to the bucket (never on main) | UHF live orders took up to 138 s. Broadcast stops requesting while its own meter shows a backlog, and catch-up kept that meter from draining. |
| pausing on that same meter, above 150 ms | UHF: no miss in 18 seeds. NB-IoT: 40 misses, catch-up 179 s on average. |
| 8 partial bodies instead of 3, the last items requested twice, first requests sent twice | NB-IoT: 8 misses, 168 s. |
| backlog limit of up to 1 s, since one packet exceeded 150 ms; an earlier second query | NB-IoT: 1 miss, 156 s. UHF: none, 370 s instead of 401 s. |
| a burst of 2 s instead of 2,400 bytes (dropped) | 1% faster, and 6 misses. |

The remaining miss took 35 s. Live orders that were traced to such times were published 3 s after the peer's start, while
it was still opening links at round trips of 4 s.

Taking over a live body whenever broadcast stalled for a moment made UHF peers of `basin-flood` fetch up to 39 pieces twice.
Waiting while other live bodies fill the link cut that from 2.6 pieces for each peer to 0.1.

## A nominal rate that is too high

With a nominal 8 Mbit/s and a real 1,000, 100 and 25 kbit/s, catch-up received 1.3, 1.6 and 3.2 times the orders' bytes, because
transfers time out and are repeated. Stretching timeouts by the best partner's latency changed that by 1%, since unused partners have no
latency sample, and was dropped. A measured downlink rate would be the fix.

## Clients that request everything

In `regional-rejoin` at a tenth of its size, they drew 4.5 MB from each metered peer in 200 s. A limit by order count did not help, because
they ask for the largest. Leaves now ration relays whenever their other relays are complete; a satellite peer then served 29 kB in 108 s.
Refusing what a client's own digest claims removes most of the rest, until the client claims to be empty.

Remembering budgets across reconnects was rejected: a device whose disk is replaced twice in an hour, with one neighbor, would miss its deadline,
and an attacker has more neighbors than it can use. What is left is idle uplink of unmetered relays, at the lowest priority.
