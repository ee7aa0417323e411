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

## Where the downlink goes

Percent of the NB-IoT downlink in the 30 s before a missed deadline, as a mean over the late peers of 11 reduced runs of `slow-burst` and `insiders`,
before the changes below. Pieces and envelopes must reach 50 together.

| useful pieces | first envelopes | packet headers | requested duplicates | second pushes | surplus pieces | other | idle |
|---|---|---|---|---|---|---|---|
| 36 | 10 | 15 | 7 | 5 | 6 | 4 | 17 |

A larger queue and window filled the idle time mostly with duplicates: a quarter fewer late bodies, for 2.6 to 4.4 s more in the p99 of small orders.

## A budget for hedges

In `basin-flood`, three of four traced peers had lost 20 s at the start of the burst, when 50 to 80% of their downlink carried duplicate envelopes.
Their own queue timed the requests out, which freed credit, lowered scores and caused more hedges. The window bounded a moment, and nothing bounded the rate.

Fleet A is `basin-flood` seed 4 with a third of the hubs dropping, in ten sizes of 50 to 59 NB-IoT peers. Fleet B is `slow-burst` and `insiders`
with 24 NB-IoT peers, on seeds 101 to 120 each. The p99 is that of small orders on NB-IoT, as a mean of the runs. These seeds also chose the share.

| share of the downlink for hedges | A: late bodies / p99 | B: late bodies / p99 |
|---|---|---|
| no budget | 26 / 10.0 s | 210 / 10.1 s |
| 15%, beyond two requests (kept) | 1 / 9.7 s | 110 / 10.5 s |
| 3%, beyond two requests | | 84 / 11.4 s |
| 6% while bodies wait, beyond one request | | 95 / 11.5 s |
| 5%, charged for the duplicates that arrive | 1 / 10.0 s | 129 / 10.3 s |

On 700 seeds of `faults --slow-links`, connected peers had 12 late small orders with the budget and 12 without. A limit from the measured queue delay gained nothing.

## Sources of a body

- An envelope that waited for a successor excluded its sender for four attempts, and that also applied to the body. In seed 1158 of `faults --slow-links`,
  the only live source was not asked for 24 s. A verified header now ends the exclusion.
- The margin assumed independent losses, so a last piece was requested three times from one source. A request for a due body now covers at most half of what
  is missing, and spare credit covers the loss of the largest source. On 400 fresh seeds, NB-IoT bodies that were late or within 8 s of it fell from 152 to 59;
  late bodies of all classes from 26 to 22, and those of fleet B from 116 to 96. Only the first is beyond the spread.
- Any source that had once delivered could offer a whole window of unverified orders, and liars did. With only a sole source allowed that, 30 seeds of the
  reduced `insiders` had 103 late bodies instead of 154, and a p99 of 11.1 s instead of 12.0 s.
- A small body whose header came over 20 s late ranked behind all live bodies, for 240 s in one random fleet. It now goes before those of twice its size that are not due.
  Fleet B did not change.
- In seed 31 of `faults --slow-links`, a slow publisher only offered its order on a new link, and the relay failed during the further round trip. It now pushes it.

These were within the spread, or cost as much in small orders as the budget does: more copies of requests, a shorter timeout, a higher pacing gain,
margins one attempt earlier, fewer pieces than are missing, other weights in the ranking, and a smaller reserve for missing envelopes.

## Results

| late bodies on seeds 2, 3 and 4 | 7e0646a | due bodies first | edab058 |
|---|---|---|---|
| `basin-flood --scale 0.04` | 1, 0, 3 | 0, 0, 1 | 0, 0, 1 |
| `slow-burst --scale 0.3` | 88, 66, 6 | 64, 45, 4 | 29, 7, 0 |
| `insiders --scale 0.15` | 49, 18, 3 | 26, 23, 5 | 17, 4, 2 |

The last column includes other work, but not the fix of "The tail in `basin-flood`". It has one late small order, by 0.8 s on UHF in `insiders`.
UHF receives 1.35 to 1.43 bytes for each delivered one in `slow-burst`, 1.46 to 1.54 in `insiders` and 1.49 to 1.76 in `basin-flood`. In one run of
`slow-burst`, packet headers took 17% of its busy downlink, offers 3% and all duplicates 3%, so the target of 1.3 needs fewer packets.

At 4a8f8f5, 48 of the 600 seeds of `faults --slow-links --seed 60000` fail. They have 29 late bodies, 23 of them within 30 s of a return, and 17 late
catch-up pairs on 8 seeds. The traced catch-up misses were on UHF, where live orders and their hedges went first while the uplink was 60 to 100% full.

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

## The misses at full size

Reduced fleets with the same seeds show these causes. The link's rate forces none of them. The shares are of the downlink, from the publication until the deadline.

| Scenario, seed | Misses | Pieces; first envelopes | Duplicates; offers | Idle | Cause |
|---|---|---|---|---|---|
| `insiders`, 32 | 23 on NB-IoT | 54; 14 | 11; 8 | 4 | 20 are one command of 16 KiB at the end of a backlog, which a liar then holds for 10 s. 15 of them had their body in time |
| `slow-burst`, 2 | 8 on NB-IoT | 48; 9 | 15; 4 | 16 | A backlog that follows the second power cut of the hubs |
| `basin-plan`, 22 | 1 on UHF | 57; 11 | 5; 15 | 0 | 16 KiB take 15.8 s of the 32 that they have, and the offers and envelopes of the plan take too much of the rest |

`slow-burst` missed nothing on seed 31 with 60 peers on each slow link, nor `fading-links` on seed 1 with 27 faded routers, whose last body took 19 s. Those two remain untraced.

Two attempts failed, on 16 seeds of 24 NB-IoT peers beside lying hubs, with a fifth of the orders as commands. They have 69 misses.

- **A command that awaits a lower order ranks 10 s earlier,** and so do the named orders: 69 misses. In `insiders` it moved them from the command to the other bodies of its backlog.
- **One pusher while bodies are urgent:** 53 and 54 misses, by the threshold, which is within the spread. The p99 of small orders rose from 12.5 s to 14.0 and 13.2.

**Two forgers on UHF.** Compact shards have no proofs, and a disputed body left out one sender at a time. So a few shards from two forgers cost the whole body again, in fragments: one peer at 16 kbit/s lacked it after 156 s instead of 55.
It now also leaves out the two, three and more senders with the fewest pieces, up to half of the pieces (`TestTwoForgersOfFewPiecesSpoilOnlyTheirOwnShares`). That costs one more decoding for each sender, after a dispute only.
With 12 forgers beside 28 honest relays, it and the [smaller reserve](queue-forecast.md#one-large-order-in-a-burst) took the misses of 8 seeds from 12 to 7, which is within the spread. Two forgers with large shares still cost the whole body.
