# Why slow stations miss deadlines, and what changed

All figures are simulated at 20% loss on reduced fleets, and times are in seconds. None of the changes was measured at full size here.
*Risk* is that of [the forecast](queue-forecast.md). Switches without any effect moved it by up to 20% over 16 pairs of runs, and single seeds differ tenfold, so each comparison uses the same seeds.
Commit 52c71faa has the switches and is not on main.

| fleet | cut from | what it keeps |
|---|---|---|
| E | `basin-drill` | all events; 60 UHF stations, half of which lose power |
| F | `basin-drill` | 40 UHF stations, all off for 20 s of the burst; no rotation |
| G | `basin-drill` | all events and proportions at 0.12, without most fast leaves |
| H | `basin-drill` | 40 UHF stations, 14 forgers, two rotations, 52 orders a minute |
| W | | 40 UHF stations restart while all 8 witnesses are dead |
| Q | `basin-plan` | 32 UHF stations, 16 forgers, and two orders of 16 KiB for all |
| S, I, L | `slow-burst`, `insiders`, `fading-links` | the slow or faded peers, and the hubs |

## After a restart: 206 of the 385 misses of `basin-drill`

Initiations and requests to witnesses bypassed the link scheduler, and each had a timer that ignored the others. A traced UHF station queued 9 kB in its first 4 s, twice its uplink.
Its first request for an order left 8 s after it was made, and the order came 17 s after the start. Dead witnesses kept that up for the whole wait of the start.

| change | fleet, seeds | missed | start timeouts | kept |
|---|---|---|---|---|
| requests to witnesses wait for the uplink | E, 4 | 259 → 117 | 40 → **100** | |
| **and initiations too; both get half of it while links wait** (a1a81dfc) | E, 4 | 259 → 78 | 40 → 23 | yes |
| the same | F, 4 | 1,160 → 568 | 54 → 39 | |
| the same | W, 4 | 1,122 → 37 | | |
| and pings too | E, 4 | 78 → 80 | 23 → 29 | no |
| a quarter instead of half | F, 4 | 568 → 563 | 39 → 60 | no |
| a quarter, also while the downlink is busy | F, 4 | 568 → 405 | 39 → **89** | no |
| initiations precede the witnesses | W; F | 37 → 3; 568 → 671 | F: 39 → **133** | no |
| a share for each kind, four settings | W; F | 3 to 52; 524 to 564 | F: 56 to 101 | no |
| **an initiation is repeated later by the time that the downlink has been busy, up to 4 s** (6f14dc28) | F, 8 | 673 → 572 | 75 → 63 | yes |
| that delay for requests to witnesses too | F, 16 pairs | 21% fewer | **53% more** | no |
| no sample of addresses at the start | F, 12 | 1,432 → 1,334 | 102 → 88 | no: within the spread |
| a round trip of at most 0.9 s, as an oracle | F, 4 | 568 → **950** | | no |

The last row was a wrong guess: round trips that are measured behind the queue enlarge the window, but the longer timeouts prevent more duplicates than that causes.
The rules apply up to 40 kbit/s, so the first guess of 80 delays no join. Stations of a radio cell keep their own budget.

**What remains** is the downlink. With only the first change, the first 34 s of late stations carried first copies of envelopes for 24% of the time, envelopes that await a successor for 7%, duplicates for 9%, handshakes for 10%,
offers for 10% and the witnesses' answers for 7%. The modem dropped a further 53% of the link's rate. About 15% of the envelopes were of orders from before the start, which a queue or a liar had made look new.

## Rotations: 148 misses

Seed 1 of G has 13 of them. Between the rotations the burst nearly fills the link, and the deadline allows nothing for the rest: offers and notices take 17%, the rotation and its seal pages 8%, and duplicates 10%.
A forger's false part makes a station fetch that envelope whole, which one station requested twelve times in 3 s.

| change | H, 12 seeds: missed small / bodies | risk of bodies | kept |
|---|---|---|---|
| before | 101 / 331 | 713 | |
| **while envelopes wait for the downlink, a second request takes two failures** (8635d4f9) | 85 / 231 | 535 | yes |

It also cut the late catch-up of F from 78 to 40, and changed nothing in S. **Small orders did not gain**, by this or by any of these, each over 16 pairs of runs of F and H: one source for chain data, the true size of a disputed envelope,
three pauses for a successor, a window of the available rate, timeouts that wait for proof, and oldest first after an outage. Without the suspension of pushes, their risk rose by a fifth.

## Own bodies in `basin-plan`

On seed 22 at scale 0.25, 16 KiB for everybody arrive in a clump of own orders. Traced late stations spent 51% of the downlink on pieces and 18% on envelopes. Forgers' initiations, which no station can refuse, and fragments of listings took 10%.
The station itself leaves other orders unrequested, so it concluded that its neighbors withheld them, and compared with witness after witness. A partner that was not yet confirmed did not yield to own bodies.

| change | Q, 6 seeds: missed | risk | kept |
|---|---|---|---|
| before | 40 | 162 | |
| no escape to a witness during own bodies | 34 | 141 | no |
| **every partner yields** (cd51c117) | 19 | 110 | yes |
| both | 24 | 117 | no |

## A command's wait for a clock

A command that arrives before any earlier link is heard makes the station ask its newest link for the time, in case it is a resumed snapshot. If that link closed, was hostile or lost four exchanges, the actuators waited the full 5 s.
Each round now asks one more link (b8c0c5e0). With 200 commands at 400 peers, the last own order on 4G took 5.1 s on all four seeds before, and 0.8 to 1.1 s on six after. With at most four links, one seed kept its 5.1 s.
The rest was the timeout of the first round. With two links in that round (9ef610be), it takes 0.41 to 0.56 s on four seeds.
Ending the wait once an earlier link is heard was not built: it would have weakened the evidence.

### A neighbor that was resumed too

Those two changes were unsafe. A neighbor that is resumed from a snapshot with the station keeps its session, answers first, and has the same old clock. The station then ran a command again.

| the wait ends with | commands repeated in 300 runs | last own order on 4G, four seeds |
|---|---|---|
| the newest link's answer | 19 | 5.1 |
| any link's answer (9ef610be) | **53** | 0.41 to 0.56 |
| **the newest link's; another's once the newest has closed or missed four rounds** (1e338366) | 17 | 1.3 to 1.4 |

Any answer that shows missed time still acts at once. In 14 traced runs of the 17, the earlier links failed before another had opened, so the resumed neighbor was the newest link. That is older, and is now part of K90.
Stale and replayed answers were only considered: an attacker who can replay on an earlier link could already prevent the probe.

## Traced, and not fixed

| miss | cause | attempt |
|---|---|---|
| `slow-burst`, seed 2: 16 KiB on NB-IoT | It ends a backlog of five bodies, and its envelope took 12 s behind a queue of 5 s. False black holes bring fragments and probes, 9% of the link | A limit that grows with the bursts of loss: S, 11 seeds, 9 → 12 misses. No detection at all, as an oracle: 10 |
| `insiders`, seed 21: 4 KiB on UHF | Liars made 128 of 338 offers for invented orders. For 10 s, 21 of 29 requested items were those, and none was a piece. A liar that serves some data counts as evidence | Due bodies before unconfirmed envelopes: I, 6 seeds, 9 → 9 on UHF. Witnesses refute such a liar: 9 → 9, and 7 → 13 on NB-IoT |
| `fading-links`, seed 1: 64 KiB at a faded router | Pieces get 61% of the full link. Former neighbors' packets take 14%, and second pushes 7% | One pusher: L, 6 seeds, risk 5.1 → 4.9. That fleet had no miss |

**The forecast understates a long queue.** In two traces it wrote off responses that were still in the modem: a body of 4 pieces got 8, and one of 5 got 11. Dropping the spare margin on slow links gained nothing (risk 12.5 → 12.4).
The windows of [busy sources](busy-sources.md) do not apply to slow peers, and were not examined.

## Together, before 9ef610be

| fleet, seeds | missed before | after | start timeouts |
|---|---|---|---|
| E, 8 | 318 | 87 | 58 → 46 |
| G, 2 fresh ones | 49 | 29 | 4 → 5 |
| H, 12 | 439 | 317 | |
| W, 4 | 1,122 | 26 | |
| `blackout-drill` with 40 UHF stations, 2; before the last two adjustments | 8 | 0 | 16 → 6 |
| S, 11; likewise | 9 | 9 | |

Half of the seeds of E, and those of H and W, also chose the rules. H's "before" already has a1a81dfc. On NB-IoT, the late bodies of E went from 12 to 17.

## Seeded tests that flipped

Ten tests failed under some variant of these rules, and none was changed. Five were run on further seeds, with and without the rule, and **they fail by chance either way**:

| test | failing seeds without | with |
|---|---|---|
| `TestBackloggedUplinkStaysNearItsRate` | 0 of 40 | 1 |
| `TestLongerRouteIsNotTakenForAFade` | 4 of 40 | 4 |
| `TestIdleNarrowbandPeersStayWithinTheirBudget` | 1 of 12, at 41.0 MB | 0 |
| `TestSlowPeerSurvivesItsPusher`, unreachable | 1 of 40 | 1 |
| `TestOrdersReachASlowOperatorDuringItsSurvey` (R330) | 3 of 40 | 5 |

`TestSecondBaseTakesOver` led to the exemption of cells. Four more flipped once and were not examined: `TestLeafThatIsASpareSourceSpendsUnderTwoKilobytes`, `TestSlowLeafUploadsNoMoreAfterItsOwnPublications`,
`TestHubsAmongOverstatedLeavesMeasureTheirUplinks` and `TestOrderFromASiteCrossesAStandbyLink`. The limit of 40 kbit/s, and exempting a peer without links from the delay of 4 s, were chosen after such flips. The latter costs about 5% in risk.

The surveys that lacked receipts (R330) were a defect. A hub counted the receipts that waited for the operator's credit as lost, replaced its parent by the same one in each round, and so sent a batch without credit.
The operator discarded those, but four of them in 3 s filled its UHF downlink, and it verifies nothing while that is full. The stall lasted up to 30 s, and the survey timed out.
The wait for credit now outlasts the replacement, for up to 15 s (6eafb607). On 150 seeds, incomplete surveys fell from 11 to 0, the median from 34 to 24 s, and the longest took 36 s.
