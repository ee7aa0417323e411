# Asking what is in force

**Problem.** A survey needed a list of at most 1,000 orders. Nobody could ask about a station with 120,000 subjects in the fleet, or before the first order.
The dashboard started a survey for each batch, and the network allows one start in 20 s, so a night of single decisions waited up to 30 s for each (D103).

## The receipt

| Option | Why not |
|---|---|
| A new kind of round | Relays of the third release would drop it, and hide every station behind them |
| Only a digest, which the operator compares | It means nothing once a newer order exists, and the daemon that saves it has no roster |
| Every head by its prefix | A relay of that release refuses a receipt above 450 bytes, which is about 35 heads. `basin-flood` has up to 1,000 subjects for each station |
| The reserved ID among ordinary orders | Earlier stations lack it, so they would never reach a survey's goal |
| **A survey of the reserved ID 0, with 4 named heads, a checksum of the others, and runs of results over all** | Chosen. It adds about 50 bytes. Earlier stations answer "missing", with their version and alarms, and get a survey of orders |

The operator tries the checksum against its log as of the newest named head, and as of now. So a saved receipt stays readable after later orders.
Real processes of 4abc533 answered both surveys, in 0.5 s together. On the page, such a station's new result took 17 s after the starts were used up.

## Quick results

Admitting more starts for small surveys would make earlier relays refuse them. Instead, one survey stays open for 55 s, and its rounds list other stations.
Earlier relays already accept that, at a round in 0.75 s. In the browser test of 50 decisions, a result was on the page at most 1.3 s after the last signature (real processes, loopback).

**Bug on the way.** A station keeps the revision of an unchanged receipt. After a second survey, the store took the answer to the open one for a delayed receipt and dropped it, so the station was called silent.

## The operator's side

`BenchmarkSixtyThousandStations`, with 4 subjects for each station besides those of the whole fleet. Single runs on a loaded machine.

| Evaluation | Subjects of the fleet | 60,000 receipts | An order to all | One refresh of the page |
|---|---|---|---|---|
| Each station and order | 20; 200 | 4.1 s; 28 s | 1.2 s; 7.4 s | 0.2 s |
| Once for the stations with equal results (*profiles*), and the orders in log sequence | 20; 1,000 | 1.8 s; 4.4 s | 0.3 s | 0.04 s |

The wrong guess was that a station has few heads. As JSON, 60,000 saved states took 286 MB and 3.9 s to load; as the signed bytes, 71 MB and 1.6 s.
`state --survey` loads them while it asks: with 59,997 silent stations in the roster, the whole command took 57.7 s on real processes.

## At full size

One simulated run before a station cached its heads: `basin-flood` with 60,000 peers, its history, the first 10 orders and no power cut, and a state survey at 30 s.
The list of the 37 stations that were cut off was exact after 43 s. It took 2.6 core-hours and 66 GB.

**That run missed the target of 2 kB:** 1,193 of 28,800 leaves exceeded it (99th percentile on NB-IoT: 2.9 kB), against 1 or 2 in [earlier surveys of one order](surveys.md). Only 11 of them forwarded.
After the following fix, e62622a3 was again exact after 43 s, and ended after 56 s, with no station wrongly confirmed. 141 leaves exceeded 2 kB. It took 2.8 core-hours and 50 GiB.

## Radio cells

Simulated, `quorumcast-lab survey scenarios/radio-cells.json`, with 400 stations in 14 cells.

| Survey | Connected stations that stay unconfirmed |
|---|---|
| Of an idle fleet: seed 1, and seeds 2 to 4 with `--cut-off 0`; of the state and of an order | None; exact after 16 to 39 s |
| Seeds 2 and 3 with the default cut-off | 47 and 68, none of which had a relay as its neighbor: the cut-off peers seem to include a base |
| Of the state, 40 s into a burst of 50 orders a minute, seeds 2 to 4 | **10, 4 and 19** of the 200 on 9.6 kbit/s, and none on 60 kbit/s (R360). Not traced |

## The leaves above 2 kB

All figures are simulated. A trace of each leaf's messages gave these mean bytes, for the leaves at 2 kB or more:

| Run | Leaves | Answers | Unasked receipts | Polls | Announcements | Hints |
|---|---|---|---|---|---|---|
| `TestStateSurveyNamesExactlyTheCutOffStations` | 1 | 504 | 0 | 142 | 1,134 | 248 |
| `TestSurveyNamesExactlyTheCutOffStations` | 1 | 924 | 0 | 213 | 1,197 | 248 |
| State survey as above, 898 peers, seed 1 | 6 | 1,400 | 203 | 627 | 42 | 51 |

| Cause | Fix |
|---|---|
| A link that opened during the survey got two announcements: one for a lost subscription, and then a probe, since no round had listed the leaf on that link | The first counts as the probe |
| The budget for hints omitted announcements, and acknowledged hints ignored it | It covers both |
| An NB-IoT leaf was still fetching orders, and each new revision restarted its bursts, although any receipt completes a state survey | There, all revisions share one budget of copies. A settled one gets a single acknowledged copy, which is unasked only up to 1,000 spent bytes |
| The budget was at least six copies. At 203 bytes instead of 155, those and eleven polls take 1,999 bytes | At least five |

The guess that acknowledged polls added many was wrong: a survey of one order had 2.4 polls for each leaf, against 2.3 earlier. The fixes were not measured apart.

| Leaves at 2 kB or more, for each seed | 898 peers (427 leaves), seeds 1 to 5 | Mean on NB-IoT | 2,398 peers (1,147 leaves), operator on a tablet, seeds 1 to 3 |
|---|---|---|---|
| One order, 0a6a2e76 | 1, 0, 1, 0, 0 | 1,145 | 2, -, - |
| One order, fixed | -, 0, 0, 0, 0 | | 0, -, - |
| State survey, before | 6, 0, 1, 1, 7 | 1,378 | 13, -, - |
| State survey, fixed | 0, 0, 0, 0, 1 | 1,254 | 2, 3, 2 |

Every list was exact. The remaining leaves forwarded, carried a detour, or got no copy through in their first bursts.
The sixth copy now needs a later poll, which can cost time: on seed 1 of the last column, one station made the list exact after 41 s instead of 22. In the first column, the worst time fell from 36 s to 18.

## Acknowledged receipts

The hope was that acknowledgements would replace the leaf's bursts and the pollers' timers. All figures are simulated.

| Variant, 3,000 peers, state survey, seed 1 | Exact after | Leaves at 2 kB or more | Mean on NB-IoT |
|---|---|---|---|
| Every poll and answer is acknowledged, without bursts (9b66167) | 19 s | 66 | 1,802 |
| Only repeated polls, and the answers from 40 s (chosen) | 23 s | 17 | 1,671 |

The counter omits acknowledgements and retransmissions, so the first row is far too low. An acknowledgement proves only one hop, and a third of the relays are hostile.
Proof of arrival needs the operator's certificate and signature, about 500 bytes. So the bursts stay, and acknowledgements serve only where a message is the last chance.

| Change, cumulative | Seeds over 30 s in `TestLeafWithOneNeighborReportsWithinTheLiveDeadline` (Y52) |
|---|---|
| None | 19 of 200 |
| Acknowledged repeated polls, and a settled receipt is sent unasked (not measured apart) | 4 of 200 |
| A second copy of the short messages on a leaf's link | 10 of 600 |
| Acknowledged announcements to a leaf that forwards | 1 of 600; without the second copy, 10 |
| Copies only for a leaf that forwards, and direct answers only from 40 s (chosen) | 0 of 600 |

The last step undid a cost: with a direct answer to every repeated poll, a leaf exceeded 2 kB in `TestSurveyNamesExactlyTheCutOffStations`.
The rest was not lost polls but a quiet link, whose timeout doubles before it reveals a loss.

- **D110.** A leaf now carries a detour whatever it has spent. 200 of 200 seeds pass.
- **N23.** A leaf no longer forwards on suspicion. It sends a hint, which the relay keeps, and the relay asks when its rounds stop or its receipts are lost.
  At 1,799 peers and seeds 1 to 3, the leaves at 2 kB or more fell from 7, 17 and 17 to 7, 4 and 6. The worst NB-IoT leaf rose from 1,847 to 2,370 bytes.
- **A survey of some stations never crossed a leaf that it did not ask,** so `coverage --targeted` missed every station behind such a gateway: 10 of 10 seeds.
  A relay now remembers the leaves that have forwarded, and tells the others once a day, if a station is still pending after 10 s. A standing subscription would have changed every idle link.
- **K24 remains** for a relay whose relay neighbors all withhold the survey. Telling all ten silent relays with acknowledgements would take 1.2 kB of each leaf's 2.
