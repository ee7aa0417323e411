# The first sweeps of random fleets

The target is 1,000 fresh seeds of `quorumcast-lab faults` with no violation, and no miss on links of 100 kbit/s or more.
It is not met. Everything here is simulated. `faults --seed N --out FILE` writes a seed's scenario, and
`simulate FILE --trace PEER` shows one peer.

## Counts

| | 03e187f | 4e18e49 |
|---|---|---|
| seeds | 219 between 1000 and 1257; the sweep was stopped, and at least 6 more exceeded 600 s | 196 of 2000 to 2199; 2057, 2081, 2170 and 2190 exceeded 800 s |
| passed | 106 | 112 |
| with a violation, always `skipped` | 9: 1013, 1061, 1092, 1108, 1115, 1127, 1159, 1175, 1189 | 4: 2046, 2070, 2093, 2189 |
| with a miss at 100 kbit/s or more | 55 | 32 |
| missed of all deadlines | 75,445 of 8.5 million | 102,369 of 7.0 million, two thirds of them in 2084 and 2184 |

No seed had a ban of an honest peer, a fork alarm or a misled peer. A seed takes two minutes of a core on average.

The next table puts each group of peers in the first class that fits it. A class suggests a cause and does not prove it:
an order that is late everywhere counts in every class.

| downlink | class | 03e187f: misses (seeds) | 4e18e49: misses (seeds) | largest at 4e18e49 |
|---|---|---|---|---|
| any | slowed by a fade | 9,012 (42) | 4,857 (38) | 2108, 2093, 2194 |
| from 100 kbit/s | stated below 0.7 of the real rate | 4,598 (17) | 1,327 (11) | 2108, 2154 |
| | fewer than 4 honest neighbors on average | 23,846 (32) | 4,421 (15) | 2117, 2046, 2096, 2091 |
| | other | 10,123 (27) | 40,347 (19) | 2084, 2184, 2046, 2141, 2041 |
| below 100 kbit/s | stated below 0.7 of the real rate | 10,160 (19) | 3,598 (20) | 2127, 2180 |
| | fewer than 4 honest neighbors on average | 6,017 (20) | 9,964 (6) | 2184, 2155, 2175 |
| | queue below 576 bytes | 3,921 (18) | 3,388 (15) | 2184, 2182, 2045 |
| | other | 7,768 (38) | 34,467 (33) | 2084, 2184, 2096 |

The small families find rare violations much more cheaply. At 4e18e49, `--regional` passed seeds 300000 to 301999. With the change of
2ef4af3, 3,500 seeds of `--slow-links` (500 from each of 180000, 190000, ..., 240000) had no violation, and 1,220 of them missed 2,553 deadlines.

## Causes with a fix

| cause | change | evidence |
|---|---|---|
| A listing request waited 24 s in the uplink's queue, so it understated the log's age, and new commands counted as old. | The age is computed at transmission. | Skipped: 1108 from 2 to 0, 1013 from 90 to 6, and to 0 at 4e18e49. |
| The witnesses that closed a snapshot had all lost their disks after a command's publication. | The others are asked before a skip. | `--slow-links` 200343 and 230095: from 5 skipped to 0. |
| A sole witness could not date a command. | fe5ed1c | `--regional` 190182, 190194, 200458 and 220410 pass. |
| Silent peers among the first 8 neighbors kept a sole bootstrap peer's snapshot open. | It asks up to 32. | `--regional` 170524 passes. |
| A few public relays found each other, did not count as scarce, and left hundreds of peers without a link. Their pings then filled the downlinks of slow public peers. | Four times the slots for urgent applicants, unless public relays fill the book. | Misses from 100 kbit/s: 1001 from 146 to 0, 1067 from 511 to 0, 1082 from 413 to 62. Skipped: 1061 and 1115 from 23 to 0. |
| Receivers of trains overstated their downlinks, and a hub kept 1.4 of 20 Mbit/s. | A full uplink with 32 links grows. | Misses: 1167 from 365 to 1. |
| A hub measured against partners with 1.5 s of jitter, and fell to 14 kbit/s. | Near partners are preferred. | The fleet of 1086 on six seeds: from 16 to 2,243 misses each, to at most 6. |
| Partners still claimed their first guess, and a hub kept 14 kbit/s. | That claim is not conclusive. This came after 4e18e49. | Misses: 2184 from 28,863 to 273. |

## Causes that were open at 4e18e49

`rate-lower-bounds.md` has the later redesign for causes 1 and 2, and what remains of them.

1. **Hubs still underestimate their uplinks**, and then every order that enters there is late everywhere. In 2046, peers 0 to 2 stay at 120 to
   220 kbit/s, because near partners overstate their downlinks 3.8 times. The fleet lacks several orders for over 5 minutes: 1,022 skipped,
   and 174 after the last fix. A stated 20 Mbit/s equals the default of enrollment, so it counts as not stated. This mechanism has had three
   patches and needs a new design: a train shows only a lower bound, and no claim of a partner should make it an upper one.
2. **A public peer that fades to 10 to 20 kbit/s may not recover** (1189 peer 613, 2093 peer 98; 2070 and 2189 look alike). In 2093 the new
   link has a shorter delay, so no queue shows, every train fails, and the estimates stay at 3 and 16 Mbit/s. In 1189, pings and handshakes
   from the fleet alone exceed the downlink for 400 s, and the peer goes on accepting links.
3. **The overflow slots have a cost.** Hubs with 1,100 links are slow to pass a 64 KiB body to each other. Seed 2141 has 1,033 misses at 03e187f and
   4,613 at 4e18e49, and 2084 has 15,607 and 37,506. The commits differ in more than the slots, and this was not traced. 2041 and 2108 look alike.
   Try serving relays before leaves, or one overflow slot for each 20 kbit/s of uplink, which did about as well on 16 seeds.
4. **Hostile relays hide scarcity.** They fill the book, so the few honest hubs open no overflow slots (1092; 1170 looks alike).
5. **A stated rate is an upper limit**, but deadlines follow the real rate. Whole groups then miss large orders (1004, 1021, 1036, 1037).
6. **A queue shorter than one packet** drops all packets that arrive back to back, which looks like random loss (1023, 1144, 1168).
   In a reduced 1168, it dropped 803 of one peer's 1,438 packets.
7. **Requests fill a slow uplink.** In 1108, peer 230 repeats requests that have not left its own queue, and gets no order for 20 s.
8. **Liars cost CPU.** At 03e187f, 1037 takes 107 s for 364 peers, 71% of it in `Transfer.schedule`, mostly to select sources for headers.

A request that spends over 10 s in a modem's queue or on the path would still understate a log's age. No seed has shown that.

## Failed attempts

- Overflow slots at every relay, whatever its book holds, gained nothing in total on 16 seeds.
- Short trains after two failed ones took 2093 only from 553 misses to 474.
- Keeping a round's lower bound when the longer train fails did not help 2046. With it and the last fix, 2084 had 10,066 misses.
- A pacer burst of one packet showed no gain on short queues.

## Seeds 5000 to 5199 at ae02630

198 seeds have a report; the other two have none, under a limit of 900 s. 18 seeds miss 6,035 deadlines on fast links with a reachable witness,
63 miss 43,527 on slow links, and two have `skipped` violations. Since 4e18e49, the rate estimates have a new design (bd779b3), relays get a fixed share
of an overloaded uplink (56ed7e5), peers behind NAT serve more links where public relays are full (8e615db, 047620d), and the pacing debt is
bounded (36b6b18). The seeds differ from the earlier ones, and the gain of each change alone was not measured.

| cause | seeds | evidence |
|---|---|---|
| A stated rate of about a quarter of the real one limits a link to 3 or 4 kbit/s. | 5019 (24 skipped), 5011 (2) | All their misses are in groups with such a rate, where large orders take up to 590 s. A run waits only 5 more minutes for a command. Not traced. |
| Thousands of peers, many behind symmetric NAT, depend on 4 to 8 hubs. | 5174, 5035, 5199, 5029: 5,257 fast misses | Hubs have 825 to 1,157 links, and peers behind symmetric NAT 1.7 to 4.1. Not traced. |
| A new link with a longer delay and a smaller MTU is taken for a fade. | 5109, 5004, 5090 | Peer 60 of 5109 estimates 14 and 29 kbit/s on a link of 666 and 6,178, and finds its MTU after 41 s. It requests no piece of order 11 for 20 s. |
| An order that enters at a peer with a long delay is late or lost. | 5196, 5199; 5166 at 593c00c | In 5166 no other peer got order 1. The seed passes at ae02630, but the cause was not found. |

`basin-flood` with a quarter of `wired` and `drop_wired`, at `--scale 0.05` and seed 1, misses 2 bodies on NB-IoT. The last 4G peer has
a small order after 1.74 s and a large one after 6.39 s. The targets are no miss, 1.5 s and 4 s.

## The same seeds at bdf2ef6

See [stated rates](stated-rates.md), [scarce hubs](scarce-hubs.md) and [short queues](short-queues.md). Other changes lie between the two commits too,
and these seeds guided the fixes, so they do not predict fresh ones.

| seed | cf57633: skipped, fast and slow misses | bdf2ef6 |
|---|---|---|
| 5011 | 2, 0, 169 | 0, 0, 0 |
| 5019 | 25, 0, 75 | 0, 0, 1 |
| 5029 | 0, 438, 0 | 0, 399, 0 |
| 5035 | 0, 1,570, 33 | 0, 1,297, 0 |
| 5174 | 0, 1,744, 1,758 | 0, 208, 343 |
| 5196 | 0, 59, 41 | 0, 0, 5 |
| 5199 | 0, 1,240, 18 | 0, 76, 0 |
| 7122 | 0, 0, 1,525 | 0, 0, 704 |

5004, 5090, 5109 and 5166 pass. The lost order of 5166 was not traced, since that seed passed at both commits.
Of 33 fresh fleets of at least 500 peers at 2b05bc9, which left out the most expensive ones, none had a violation, 7 had slow misses, and one had 5 fast misses:
in 8191, a hub with hundreds of links fades to 60 kbit/s up.
