# Scenario results by seed

All figures are simulated, with `quorumcast-lab simulate scenarios/NAME.json --seed N`, at full size unless a scale is given. No run had a violation.
The unmarked rows of "Other scenarios" in the manual are from 883ecee, except those that [the merged protocol](#the-merged-protocol) ran. The marked ones are from 31a03da and c744dd4, and the table of confirmation times is no newer.

| scenario | commit | missed on seeds 1 to 5 | last small order, s |
|---|---|---|---|
| `hostile-hubs` | b1abd16 | 0 | 7.9, 14.7, 7.0, 9.1, 8.2 |
| `hostile-hubs-turning` | b1abd16 | 0 | 18.0, 15.4, 16.9, 17.0, 16.9 |
| `hostile-hubs-full-witnesses` | b1abd16; seed 5 at 883ecee | 0 | 9.0, 9.0, 8.4, 10.9, 10.4 |
| `hostile-hubs-only-witnesses` | the same | 0 | 11.5, 11.0, 10.9, 8.5, 7.4 |
| `insiders` | b1abd16 | 1, 44, 29, 9, 7 bodies on slow links | 29.5, 22.8, 19.4, 22.3, 21.8 |
| `slow-burst` | 883ecee | 0, 37, 35, 0, 12 bodies; 3 small orders on seed 4 | 23.3, 24.1, 22.7, 30.9, 21.9 |
| `undeclared-links` | 883ecee | 0 | 20.8, 15.7, 14.6, 16.4, 18.3 |
| `fading-links` | 883ecee | 7, 0, 0, 0, 0 bodies at slowed routers | 21.5, 14.6, 20.4, 15.8, 19.7 |
| `idle-carrier-nat` | 883ecee | 0 | 11.4, 12.9, 17.2, 12.5, 13.9 |

The late small orders of `slow-burst` were at one UHF peer (1673), by up to 0.9 s. The p99 on UHF was 12.4, 12.7, 12.1, 11.7 and 10.8 s.
Each class's p99 and bytes in `undeclared-links` were at most 1.07, 1.06, 1.09, 1.05 and 1.16 times those with exact declarations.

Of 2,000 seeds of `faults --slow-links --seed 7000000` at 883ecee, 80 fail. Connected peers had 1 late small order (seed 7000604, behind a rotation) and 13 late bodies.
Peers that had just returned had 23 and 31, and 60 misses in catch-up.

## Without witnesses

| scenario | commit | seeds | result |
|---|---|---|---|
| `eclipse` | b1abd16 | 1 to 3 | No miss; the last order took 2.2 to 3.1 s |
| `regional-rejoin --scale 0.15 --kill-witnesses 0` | b1abd16 | 1 to 5 | No miss; 1.17 to 1.31 bytes received for each one of catch-up |
| `idle --kill-witnesses 0` | 883ecee | 1 to 5 | No miss; metered peers use 59 to 63 MB a month, and others behind NAT 94 to 121 MB |
| `hostile-hubs --kill-witnesses 0` | 883ecee | 1 to 3 | 2,048, 1,843 and 2,957 misses. The first release missed 9,195, 12,134 and 1,452 with live bootstrap peers |

## `basin-flood`, with all witnesses killed at 45 s and started at 105 s

| seed | commit | missed | deliveries over 30 s | last small order, s | busiest witness: handshakes a second / Mbit/s / share of a core |
|---|---|---|---|---|---|
| 1 | a72c05f | 0 | 38,545 | 22.5 | 372 / 9.9 / 29% |
| 2 | b1abd16 | 1 | 54,521 | 24.8 | 373 / 8.8 / 30% |
| 4 | b1abd16 | 0 | 19,378 | 22.9 | 373 / 14.6 / 30% |

The miss is order 9005, of 4 KiB, at NB-IoT peer 42948. It was 15.9 s late, and its deadline came before the kill. It has not been traced.
Seeds 3 and 5 did not finish: 125 GB were too little for four such runs beside eleven smaller ones, and the processors too few for three.

## The merged protocol

These ran at 4761f33e, each on a machine with 8 cores and `GOMEMLIMIT=28GiB`. All finished, and none had a violation. **Twelve runs passed, and four missed 8 deadlines in all**, on slow links. The misses were not traced.
That commit precedes the last change of the start exchange's [authentication](review-of-the-start-exchange.md).

| scenario | peers | seeds | missed | last small order, s | last catch-up, s | start timeouts | run time, min |
|---|---|---|---|---|---|---|---|
| `black-start` | 6,000 | 1, 11, 12 | 0 | 11.5, 13.1, 14.1 | 2.7, 1.2, 1.3 | 0 | 3 to 4 |
| `mass-wipe` | 12,004 | 1, 11, 12 | 0 | 13.3, 13.7, 14.6 | 37.7, 37.7, 36.9 | **7,486, 7,459, 7,454** | 10 to 11 |
| `fleet-restart` | 60,004 | 1 | 0 | 16.9 | | 26 | 13 |
| `eclipse` | 20,000 | 1 | 0 | 8.5 | 10.4 | 0 | 8 |
| `regional-rejoin` | 20,000 | 1 | 0 | 14.9 | 16.2 | 0 | 11 |
| `partition-churn` | 20,000 | 1 | 0 | 13.0 | 14.5 | 0 | 6 |
| `hostile-hubs` | 4,000 | 1 | 0 | 10.4 | 5.9 | 0 | 2 |
| `idle-carrier-nat` | 1,480 | 1 | 0 | 12.5 | | 0 | 3 |
| `basin-plan --scale 0.25` | 3,000 | 1 | **1**: 16 KiB on UHF, 0.6 s late | 15.0 for own orders | 2.1 | 0 | 7 |
| `slow-burst` | 2,570 | 1 | **1**: 64 KiB on NB-IoT, 18.7 s late | 29.7 | 5.3 | 0 | 2 |
| `insiders` | 6,000 | 1 | **3**: two small orders on UHF, up to 1.1 s late, and 64 KiB on NB-IoT, 1.9 s late | 31.1 | 27.9 | 17 | 5 |
| `fading-links` | 6,000 | 1 | **3**: 64 KiB at slowed routers, up to 3.9 s late | 25.1 | | 0 | 5 |

- **Worse than before on seed 1:** `slow-burst` had no miss, and `insiders` one body and no small order. `eclipse` took 2.2 s for its last order and 3.3 s for the catch-up; both maxima are now at the district's peers, whose starts wait up to 10.2 s.
- In `mass-wipe`, nearly all of the 8,000 wiped stations ran into the start's timeout.
- In `fleet-restart`, 99% were confirmed within 12.4 to 14.5 s on wired, 4G and LTE-M links, 15.4 s on satellite, and 15.2 and 15.7 s on NB-IoT and UHF. The last took 21.2 s.
- In `basin-plan`, small orders for other stations took up to 570 s on UHF.
- `fleet-restart --scale 0.25` and `regional-rejoin --scale 0.4` passed too. `mass-wipe --scale 0.5` was stopped unfinished, once the full size had ended.
