# What a restarted slow station receives, and in which order

All figures are simulated at 20% loss on reduced fleets. None was measured at full size or on real processes.

| fleet | cut from | what it keeps |
|---|---|---|
| R | `basin-drill` | 60 UHF and 20 NB-IoT stations, off from 30 to 50 s of a burst of 50 orders a minute; 24 honest and 36 hostile hubs, 12 forgers |
| D | `basin-drill` | all events; 60 UHF stations, a third without a stated rate, and 20 on NB-IoT |
| B | `blackout-drill` | all events; 70 UHF and 30 NB-IoT stations |
| C | R | 30 UHF stations, 16 honest hubs, 40 censors, and all witnesses dead |

## The limit

An envelope takes 520 bytes on average, so the burst needs 36% of a UHF downlink, and about half in its clumps. After a restart, a station needs one honest link, its start and each envelope once.
Half of the link would deliver every small order within 9 s. No miss is forced by the rate, but a backlog shrinks only by what the overhead leaves, so each few percent of the link change the misses by a large factor.

Each packet of the stations was assigned to a category. In R, 10 to 30 s after the start, the downlink was full and 31% of it was first copies of due envelopes. The modem dropped another 73% of the link's rate.
Histories of single orders then showed a second cause, which byte counts had hidden: **the oldest due orders were requested last.** Three rules did that.

- A start counted as the end of an outage, after which the newest orders go first.
- The youngest claim of an age sets the rank. A queue, or one neighbor that claims the age 0, made the orders of the outage look as new as the due ones.
- A neighbor may add four unverified orders on UHF. Its other offers waited, newest first, so the scheduler did not know the oldest orders or the successors.

## Changes

Each row is the complete prototype without that change: missed small orders in R on seeds 1 to 3, where ac974cbb misses 1,041. The prototypes differ in minor rules, and the last row includes two of those.
Rules without any effect moved the count by about 25.

| change | with | without |
|---|---|---|
| A probe to a silent slow peer carries 32 bytes instead of 256. The prototype's carried none | 129 | 426 |
| After a start, a slow peer requests the oldest order first | 112 | 391 |
| The first comparison with a neighbor yields to a backlog too, for up to 30 s | 171 | 272 |
| The visits that open the standby links ask for no sample of addresses while the downlink is busy | 129 | 262 |
| The window of envelopes is 2.5 s at most while the downlink is busy. Round trips that were measured behind the queue can make it 13 s (calculated) | 141 | 237 |
| The witnesses' dates rank the envelopes, and those from before the start go last | 129 | 211 |
| A copy that awaits a corroborated successor suspends the requests for three attempts | 112 | 170 |
| A new link offers four recent orders, and the rest at the first subscription | 112 | 168 |
| An offer that another witness has named too may exceed the allowance, up to 32 | 102 | 171 |

No message changes its encoding or meaning, so peers of the last release link as before. A station gains the first and the eighth change only from upgraded neighbors.
A neighbor still earns credit only for the orders that it offers, and no link quota has changed.

## Results

| fleet, seeds | missed small orders before | after | other misses |
|---|---|---|---|
| R, 1 to 6 | 391, 504, 146, 50, 33, 39 | **30, 112, 25, 8, 0, 0** | 72 → 50 |
| R, fresh seeds 7 to 9, until 122 s | 167, 19, 122 | **7, 5, 12** | 8 → 9 |
| D, 1 to 4 | 91, 1, 16, 17 | 51, 0, 1, 37 | 19 → at least 26 |
| D, fresh seeds 5 to 7, until 300 s | 8, 27, 0 | 6, 0, 0 | 47 → 43 |
| B, 1 to 3 | 0, 5, 0 | 1, 1, 0 | 1 → 0 |

For R on seeds 1 to 6 and D on 1 to 4, "after" includes the other changes between ac974cbb and 95d3f920. The fresh seeds compare 95d3f920 with its parent. Starts on UHF that timed out in R fell from 82 to 45.
B and the following used an earlier version, without the two conditions on a live witness.

| scenario, scale, seed | missed before | after | last small order on NB-IoT; UHF, s |
|---|---|---|---|
| `blackout-drill`, 0.04, 1 | 0 | 0 | 18.8; 24.9 → 16.2; 20.1 |
| `blackout-drill`, 0.04, 2 | 1 small | 1 of 64 KiB, not traced | 17.9; 32.7 → 16.8; 21.4 |
| `insiders`, 0.08, 1 | 0 | 0 | 18.8; 22.5 → 17.7; 20.1 |
| `basin-plan`, 0.05, 1 | 5 | 3 | |

95d3f920 and its parent both miss nothing, on one seed, in `eclipse` at 0.01, `hostile-hubs` at 0.05, `udp-blocked` at 0.03, `radio-cells` at 0.1, `idle` at 0.03 and `idle-carrier-nat` at 0.05.
The idle bytes of NB-IoT and UHF differ by 4% at most. The last small order took 7.7 s instead of 2.1 on LTE-M in `hostile-hubs`, and 15.6 s instead of 10.1 on NB-IoT in `udp-blocked`; neither was traced.

## Costs

**Censors without witnesses.** The first version missed 507 small orders in C instead of 402, on three seeds. The lists and comparisons of new links are what reveals a censor there, so both are now postponed only while a witness is alive.
Eight seeds then missed 1,149 instead of 1,036: 948 instead of 749 on UHF, and 201 instead of 287 on NB-IoT. A station that finds no honest hub misses about 13, so the totals differ by less than one standard deviation, and UHF alone by 1.7. That was not resolved.
A station that cannot reach the witnesses while its relays can gets the shorter lists all the same.

**A hostile witness** that is the only one to have named an order can rank it behind the other live envelopes, during the first minute after a start. It cannot make the order wait for bodies or catch-up.

**Catch-up** can begin up to 30 s later during a backlog. In R with the earlier version, fewer catch-ups took over 30 s all the same: 6,258 instead of 7,205 on UHF.

## What failed

| attempt | R, seeds 1 to 3 |
|---|---|
| No dials beyond four neighbors while the downlink is busy | 112 → 112; it would also ease an eclipse |
| No late offers from the station during a backlog | 121 → 112 |
| One probe instead of two | 141 → 112, but it slows the recovery from a fade |
| Notices as offers from the first second, without the wait for neighbors | 119 → 129 |
| Postponing comparisons from the first three offers; no hedges in the first 15 s; timeouts that wait while the downlink is busy | 112 → 126; 122; 139 |
| Correcting a notice's date by the measured queue; 4 s more of margin for orders around the start | 112 → 134; 127 → 112 |
| Ranking an order last if no witness has named it | 141 → 171 |
| A window from the shortest round trip of any link; one of 1.8 s | 202; 161, against 141 |
| Admitting queued offers oldest first; exempting successors from the allowance | 141 → 187; 129 → 165 |

Wrong guesses: that repeated handshake responses mattered (a station got about one for each link), and that the 9% of duplicates of deferred envelopes were real. Most were first copies after a forger's false part.
Digests in place of offers were not built. After these changes, honest offers take 4% of the link, and notices 7%.

`TestMeteredLeafUploadsNoCatchUpThatARelayServes` failed while the order after a start also changed for fast peers, which gain nothing from it. It fails on 5 of 24 seeds before these changes too; the test was not changed.

## What remains

The targets of 100 misses in R and none in D are missed. A few stations have most of the misses. In D, three have 83 of 89; a prototype had missed only 10 on those seeds.
One of the three was traced (seed 4, peer 132, 36 misses). Its last earlier link closed, so it probed the clocks of its neighbors, and a liar answered. It closed ten links and began a start, as after a resumed snapshot, and its next link opened 15 s later.
Peer 103 in seed 1 had the same cause. [B3801](bugs/B3801-false-clock-closes-all-links.md) now keeps such links.
The third, peer 84 in seed 1, has another. Forged envelopes took 8.5 of the 21.7 kB that it received from 30 to 50 s, until it banned their sender at 47 s. Its modem then dropped 10.6 kB in 20 s, and a rotation arrived in 12 parts from four neighbors, where three suffice.
Its downlink stayed full until the next rotation. That is K52 on top of a forger, and was not fixed.
In the traced ones of R, the first links went to stallers and liars, and the first honest link opened 10 to 13 s after the start.
The uplink is full in that time: 40% is requests for the start, and 24% initiations. [Moving that share](slow-starts.md) trades missed orders for starts that time out.
Not tried: saving which neighbors have delivered, and dialing those first.

In a steady burst, the last small order still takes about 20 s on UHF. One attempt in three fails and takes 3 to 5 s, and a second copy would take the link from another order.
