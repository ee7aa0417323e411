# Finding an honest neighbor without witnesses

All figures are simulated, at 20% loss.

## Problem

In `black-start`, stations return while only attackers run, so attackers get every slot. At 4abc533 the scenario missed 104,343 deadlines, and at 0a6a2e76 it missed 9,564 at scale 0.1.
Former neighbors were retried once in 10 minutes, evicted each other when they returned, and were dropped from the address book by gossip. Every other repair needed an offered order or a live witness.

## Options

| Option | Result |
|---|---|
| Replace a random link every 2 s, or test the links every 10 s | Six and three times the misses of [K48](bugs/K48-hostile-hubs-without-witnesses.md): honest links are given up too |
| Only retry former neighbors and unanswered samples, and keep those that return | 14 misses at full size: a station whose former neighbors are hostile or full has no evidence |
| Request an old order as a test of a neighbor | Not built: an attacker can serve old orders |
| **Polls**: a ping whose pong names the candidate's latest order | Chosen. It costs about 110 bytes, needs no slot, and closes no link without proof |

## Design

A peer polls its address book in turn. A candidate that names an unknown order gets a link on trial, which replaces another only if it supplies an order. One that does not is skipped for 1, 4, 16 and more minutes.
A publisher without a proven link also links to each candidate that lacks its order, since nobody can poll it behind NAT.

| State | Interval between polls |
|---|---|
| Checkpoints arrive | 3 minutes to 2 hours, by class |
| None for 28 s, but a link that delivered the last one or an order answers | 5 s, growing to 5 minutes |
| No such link | 0.6 s, growing to 4 s |
| The same, after a withheld order or a silence | 0.15 s, growing to 0.6 s |

Retries of former neighbors follow the same pace. Links that open while those are awaited are substitutes: they are evicted first, and not saved as neighbors. Gossip displaces at most a third of the sampled relays.

A poll and a handshake take an NB-IoT station 14 s or more, so a slow peer without a proven link also keeps six further public relays, chosen by rank and not by who answers first.
Without them, two seeds of `black-start` missed 1 and 3 deadlines at full size. In a fleet of 400 NB-IoT stations, they lowered the 99th percentile from 15 to 19 s to 7 to 9 s (three seeds).

The polls replace two mechanisms: the periodic visit of a random peer, and the starvation test, which retired all silent links. A fleet of 181 peers, half of whose public relays are hostile, loses 65% of its honest relays in a burst.
These are the means over 8 seeds of the slowest delivery, in seconds:

| | 4G, with witnesses | LTE-M | 4G, without | LTE-M | Misses |
|---|---|---|---|---|---|
| Starvation test and polls | 3.5 | 6.1 | 2.0 | 9.8 | 0 |
| Polls, without the fastest interval | 4.7 | 8.1 | 5.5 | 15.3 | 2 |
| Polls alone (chosen) | 1.9 | 5.9 | 2.5 | 9.8 | 0 |

The trials that a witness's checkpoint starts remain, because they find a neighbor that relays checkpoints while no order is missing. So does the replacement of silent links, which acts before an order is late.

`black-start` now misses nothing at full size on seeds 1, 2 and 3.

## Cost of an outage

All witnesses are down for 6 hours, without an order. The figures are MB a month for each metered station, on one seed.

| | LTE-M before | LTE-M | NB-IoT before | NB-IoT |
|---|---|---|---|---|
| The links survive | 18.1 | 18.8 | 17.2 | 17.7 |
| The station restarts, so no link is proven | 23.8 | 90.5 | 22.6 | 75.7, without the further links |

The second row is 0.6 MB more in 6 hours, and ends with the first order or checkpoint.

## Failures and wrong guesses

- One interval for all peers without checkpoints doubled an idle metered peer's bytes in a witness outage, to 81 MB a month. Hence the second row.
- Preferring substitutes as victims in all strata made two of them evict each other without end. Only a link that is no substitute now does so.
- The link that a poll had found was the newest, so the next replacement evicted it. The last three useful links are now evicted last.
- For N25, a later request for a lost tick used more bytes (40.9 MB), and fewer active links changed nothing. Halving the keep-alives of a slow peer's dormant links took the mean of 12 seeds from 39.6 to 38.1 MB.
  `idle-carrier-nat`, whose hubs mostly censor, still takes 39.7 to 42.9 MB (four seeds). A third of the keep-alives was worse there, at 39.2 to 43.4 MB.

## Limits

A station whose address book holds no honest relay stays eclipsed (K42). Gossip can still change the address of a sampled relay that has failed twice. Anybody who knows the genesis record learns from a poll when a relay has a new order.
