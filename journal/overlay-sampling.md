# Choosing neighbors that an attacker cannot choose for us

All figures are simulated, at 20% loss, on scaled-down fleets (`quorumcast-lab simulate FILE --scale K`).

## Problem

An order misses a peer whose neighbors are all hostile. In `eclipse`, attackers are 20% of the fleet but 80% of the public
peers; they name only each other, accept every link and dial 96 honest relays each.

## Source of candidates

The design started from Basalt: gossip, ranked by a private hash. We did not build it as the main source. A hostile
answer is all hostile and an honest one repeats the asker's own bias, so a share f becomes f + (1 - f)f in each exchange.
Basalt escapes by seeing most identities, which a 9.6 kbit/s peer cannot afford; and serial numbers in gossip are
unverified until a 1.3 kB handshake. This is reasoning, not a measurement.

Bootstrap peers see every joining identity first-hand, so they keep a registry and sample it. Gossip only replaces entries
that have failed. The private hash remains as the order of use. The price: without any bootstrap peer, the quality of the
address book decays as fast as devices change address. "Draw a serial, then look it up" would remove that, and needs a
lookup structure that itself resists attackers. It is not built.

## What failed on the way

`eclipse` at scale 0.1, seed 1. The columns count honest peers at time 0, of 1,607.

| step | no honest relay as neighbor | no honest hub |
|---|---|---|
| registry; a reserve of slots for urgent applicants; eviction by affinity | 3 | 126 |
| + shares by class, cost by slot index, two NAT links for metered peers, requery on any deficit | 2 | 109 |
| + keep asking the bootstrap peers until one answers | 0 | 7 |

The first version missed 426 deadlines; the last missed none (scale 0.2).

We guessed that full hubs were the cause, and rebuilt admission. It cut the attackers' share of hub links from 54% to 17%
(the latter at scale 0.2, after the third step), but hardly moved the columns above. A trace showed the real cause: a peer that started before the
bootstrap peers got an inbound link from an attacker, counted itself as connected, and filled its book from gossip.
Inbound links now prove nothing about having joined, and links that rest on gossip are replaced when a sample arrives.

The reserve for urgent applicants was useless: every joining peer is urgent, and so is every attacker. With it, routers
sat at 64 neighbors against a limit of 48 plus their own 8.

A private rank at the relay was rejected on paper. It makes the inbound set a uniform sample of the *applicants*, and 3,000
attackers who apply everywhere outnumber a hub's 320 honest applicants. A public affinity lets honest peers apply only where they will win.

## Size of the book

With 14 public relays in each answer, a peer that had joined through one bootstrap peer knew no relay on its side of a
three-way partition, and waited 93 s for the heal. Answers now hold 24, the book 56, and a peer asks again below 32.

A restart ended those queries. On fault seed 544, a peer restarted with an old disk whose book lacked two relays, and 21 s later a partition left it only those.
A peer whose restored book has fewer than 32 public relays now resumes the queries. That change alone, applied to c7a713d, makes the seed pass.
A partition within about 4 s of the restart, or with no bootstrap peer running, can still do the same.

## Number of links

A keep-alive costs 1.15 B/s, and twice that between two NATs. Leaves have 10 links, or 11 behind symmetric NAT. In `basin-flood`
at scale 0.1, with its attackers, every honest peer at time 0 had an honest relay as neighbor, and all but one had at least three.
Relays behind NAT first had three NAT links and two public ones, and used 119 of their 120 MB a month; they then had two and three. [Later](overlay-honest-links.md), one public link became a hub.

## Fleets without enough relays

With a fixed limit of 12 links at a leaf, 6 public and 40 symmetric metered peers left one to three peers without any link on most seeds.
A peer that finds almost no public relays now takes four times its limit. Eight unusual fleets then connected on 30 seeds each.

## A dropped query kept two new peers apart

A process test failed now and then because two new peers never became neighbors. In virtual time, about 13 of 19,200 seeds did the same.
The bootstrap peer dropped a query over its budget whenever anything was queued on the link. The sender kept waiting for the answer,
and a link that awaits an answer is not selected as a neighbor.

Ending that wait with any answer still left some seeds at 36 s. The empty answer is now sent unless more than 16 KiB are queued, and all 19,200 seeds join within 25 s.
