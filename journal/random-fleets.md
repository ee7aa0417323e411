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

## The search from seed 20000, at 2bcdb80

A fast miss is one at 100 kbit/s or more with a witness in reach. Each figure is one run. Of 38 fleets below 900 peers, one had fast misses.
Of 40 fleets below 2,400 peers, selected for few hubs or mostly hostile relays, six had. Of over 280 fleets reduced to about 100 peers, one had.
So most causes need a large fleet. `simulate --seed` also draws other orders, so we repeated a failure by changing `warmup_s` by a second.

| cause | change | gain alone |
|---|---|---|
| Three copies of each request used up the budget of an uplink with a tenth of the downlink's rate. | a48c983: bulk requests have copies only while budget is spare. | 20067: from 107 fast misses to 2. Its link with three bodies and 0.55 of its rates stated, on three seeds: from 90, 124 and 90 to 0. Catch-up in a reduced 20399: from 143 to 0. |
| With a round trip of 2.4 s, an escape from an eclipse took 26 s. | fed1f08: standby links from a round trip of 1 s. | 20141 with 120 such peers: from 20, 20 and 27 to 5, 1 and 5. The same for 20307: from 5, 1 and 4 to 0. An idle metered peer at 1.6 s used 74.5 MB a month before and 74.0 after. |
| Clients of an overloaded hub took its delay for loss. They asked for two copies of each envelope, and up to a third of their pieces came after the body was complete. | 752f59f: such a hub sends no copies, and queues 8 KiB for a client. | Five fleets reduced to three hubs of 6 Mbit/s: from 1,127 to 936 without the copies, and to 612 with both rules. Reduced 5029 did not gain. |
| A slow downlink kept a stated rate of 0.5 to 0.8 of the real one. | 1fe90e4: a sample refutes it once the host's timing cannot explain the difference. | 40 reduced fleets with such a group: from 92 slow misses to 46. |
| A pending short ping blocked a response on an unresponsive link, and an honest relay sent one leaf 10,000 empty packets (20012). | 9d9794d | The test sent 62 kB in 60 ms before. Not measured on fleets. |
| After a false part, the senders of an envelope that had waited for a successor stayed excluded for 19 s (20031). | ade0778 | Only the test. |
| A relay that discarded its pieces kept a leaf's upload turn for 52 s. | b0339c5: a second relay gets the idle time. | The 32 KiB test of [short queues](short-queues.md) fails on 3 of 30 other seeds instead of 8. |
| A witness that had not yet measured its uplink refused standby links, and was not asked again for 30 minutes. | 883ecee | Only the test. |

| fast misses | 5029 | 5035 | 5174 | 5199 | 8012 | 8191 | 20031 | 20063 | 20067 | 20141 | 20254 | 20292 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| bdf2ef6 for the first four, else 2bcdb80 | 399 | 1,297 | 208 | 76 | 3 | 0 | 2 | 5 | 109 | 13 | 2,544 | 1 |
| 883ecee | 429 | 870 | 149 | 108 | 1 | 1 | 0 | 5 | 0 | 5 | 4,765 | 0 |

5011 and 5019 pass at 883ecee. So the rules for overloaded hubs show no clear gain at full size.

**20254 has become worse, and we do not know why.** It missed 2,456 deadlines just before 752f59f and fed1f08, and 4,738 with them. But at 883ecee, it misses
4,423 to 5,470 with any of their three rules disabled, and 5,384 without all three. Its hubs state 0.3 of their uplink. They send 163 MB in the better runs and
124 to 136 MB in the worse ones, so the time at which a sample lifts that limit may decide.

Not kept, because the gain was absent or within the spread:

- At an overloaded hub: serving expired pieces (worse), a queue of 3 kB, more weight for reachable leaves, less for overdue bodies, and no growth of the estimate under delay.
- At its clients: no margin while all scores are low, and a delivery rate no lower than the link's loss implies.
- Querying several witnesses at once on a long path, a longer train after a sparse one, and charging a request's packet after the pass.

### Capacity

In 8295, 3,897 honest peers behind symmetric NAT need three bodies of 64 KiB, published from 11.25 s to 24.1 s: 6,129 Mbit. They reach only public peers, whose honest
uplinks add up to 137.9 Mbit/s, or 124.7 after 9.5% loss. That takes 49.1 s, and the last deadline allows 42.9 s. No protocol can pass.

By the same calculation over every window of orders, without headers or outages, none of the seeds 20000 to 20999 is infeasible. Eight need over half of all reachable relays' uplinks.
5029 needs 93% of them, 5199 60% and 20254 50%.

## Fresh fleets from seed 30000, at 883ecee

`quorumcast-lab faults --seed 30000 --count 1000 --workers 5` was stopped after 30 minutes. 59 fleets with 70,196 peers finished, and 45 passed.
None had a violation, a ban of an honest peer or a fork alarm. Five were unfinished: 30056, 30059, 30061, 30063, and 30015, which had run for most of that time.

One fleet had fast misses. In 30047, one peer with 14 kbit/s up and 137 down missed two bodies just after 40 s of repeated outages, by up to 35 s.
14 fleets missed 421 deadlines below 100 kbit/s, 52 of them small orders. None of these misses was traced, so a class only suggests a cause.

| downlink | class | misses | seeds |
|---|---|---|---|
| from 100 kbit/s | after outages | 2 | 30047 |
| below 100 kbit/s | slowed by a fade | 365 | 30012, 30020, 30022, 30027, 30029, 30032, 30038 |
| | queue below three packets of 576 bytes | 32 | 30000, 30025, 30042, 30055, 30062 |
| | stated below 0.7 of the real rate | 4 | 30032, 30047 |
| | other | 20 | 30000, 30032, 30043 |

### Open causes of fast misses

1. Hubs near their limit (5029, 5174, 5199, 20012, 20154, 20254). Leaves forward only whole bodies, and a backlog does not lift a hub's stated uplink.
2. Catch-up through a queue that is shorter than the jitter (5035).
3. A 64 KiB body right after an eclipse on a long path (20141).
4. A recovering peer whose remaining witnesses are all in long bursts of loss (20063).
