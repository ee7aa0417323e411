# Every scenario at full size

The question, set before the runs: do the scenarios that were tuned at a tenth of their size still pass at full size, on the given seed and on fresh ones?
One machine cannot answer that beside other work: a run of 20,000 peers takes up to 28 GiB and two core-hours, and `basin-flood` takes 51 GiB.

All are simulated, each on a machine with 8 cores and `GOMEMLIMIT=28GiB`, and none had a violation. `basin-flood` has [its own table](where-the-time-goes.md#after-the-work-on-starts-busy-sources-and-queues).
**The storms and the attacks pass. `basin-drill`, `basin-plan`, `insiders` and `fading-links` miss deadlines on slow links.** `basin-plan` ran at `--scale 0.25` only.

## At 82bb6425

| scenario | peers | seeds | missed | over 30 s | last own small order, s | last body, s | last catch-up, s |
|---|---|---|---|---|---|---|---|
| `basin-drill` | 20,000 | 1 | **385** | 5,270 | 53.1 | 327 | 140 |
| `black-start` | 6,000 | 1, 21, 22 | 0, 0, 0 | 0; 0; 0 | 15.8, 15.8, 16.9 |  | 1.8, 1.3, 1.3 |
| `catch-up-max` | 13 | 1 | 0 | 0 | 0.1 |  | 53.3 |
| `catch-up-mixed` | 390 | 1 | 0 | 3,081 | 1.4 |  | 236 |
| `eclipse` | 20,000 | 1 | 0 | 0 | 8.5 |  | 10.4 |
| `fleet-restart` | 60,004 | 1 | 0 | 0 | 20.0 |  |  |
| `forged-flood` | 20,000 | 1 | 0 | 0 | 5.2 | 1.6 | 6.4 |
| `hostile-hubs` | 4,000 | 1 | 0 | 0 | 7.5 | 10.8 | 10.2 |
| `hostile-hubs-full-witnesses` | 4,000 | 1 | 0 | 0 | 8.6 | 8.3 | 9.4 |
| `hostile-hubs-only-witnesses` | 3,982 | 1 | 0 | 0 | 8.8 | 8.7 | 6.0 |
| `hostile-hubs-turning` | 4,000 | 1 | 0 | 0 | 17.4 | 22.6 | 9.9 |
| `idle` | 2,000 | 1 | 0 | 0 | 9.6 |  |  |
| `idle-carrier-nat` | 1,480 | 1 | 0 | 0 | 14.7 |  |  |
| `leaked-old-keys` | 2,000 | 1 | 0 | 0 | 2.3 | 1.0 | 10.2 |
| `mass-wipe` | 12,004 | 1, 21, 22 | 0, 0, 0 | 0; 0; 0 | 11.9, 11.4, 10.0 |  | 34.2, 34.8, 33.1 |
| `max-burst` | 20,000 | 1 | 0 | 0 |  | 1.7 |  |
| `missed-rotations` | 2,000 | 1 | 0 | 0 | 1.8 | 1.0 | 54.5 |
| `partition-churn` | 20,000 | 1 | 0 | 0 | 16.6 | 6.8 | 17.9 |
| `regional-rejoin` | 20,000 | 1 | 0 | 0 | 25.1 |  | 28.4 |
| `udp-blocked` | 5,000 | 1 | 0 | 2,588 | 21.3 | 288 | 2.5 |
| `undeclared-links` | 6,000 | 1 | 0 | 5,217 | 21.6 | 301 | 5.1 |

- `fleet-restart` had 1 start timeout. 99% were confirmed within 13.4 s on LTE-M and every faster class, 15.0 s on NB-IoT and 14.7 s on UHF. The last took 27.4 s.
- `mass-wipe` reported no timeout, but that commit [counted them too narrowly](review-of-start-storms.md). Its figure and that of `fleet-restart` are lower bounds.
- `basin-drill` has two rotations in a burst, a partition and a power cut. Its misses are 148 small orders, 206 more after a return, and 31 bodies; 381 are on UHF. They were not traced.
- The last small order of `regional-rejoin` rose from 14.9 s at 4761f33e to 25.1, and its catch-up from 16.2 to 28.4 s. `partition-churn` rose from 13.0 to 16.6 s. Each is one run, and was not traced.

## At b6acf422, with the queue forecast

| scenario | peers | seeds | missed | over 30 s | last own small order, s | last body, s | last catch-up, s |
|---|---|---|---|---|---|---|---|
| `basin-plan` | 3,000 | 1, 21, 22 | **7**, **2**, **76** | 186,048; 176,161; 180,852 | 11.5, 15.8, 13.2 | 1059, 932, 1044 | 2.2, 5.0, 2.7 |
| `fading-links` | 6,000 | 1, 21, 22 | **8**, 0, 0 | 6,112; 1,746; 4,162 | 18.1, 18.1, 21.1 | 311, 125, 324 |  |
| `insiders` | 6,000 | 1, 21, 22 | **1**, **27**, 0 | 7,075; 2,058; 4,975 | 34.5, 24.4, 21.5 | 403, 253, 393 | 28.5, 62.1, 30.3 |
| `slow-burst` | 2,570 | 1, 21, 22 | 0, 0, 0 | 8,117; 3,149; 1,838 | 27.4, 22.4, 25.6 | 343, 258, 108 | 5.2, 23.8, 8.7 |
| `udp-blocked` | 5,000 | 1, 21, 22 | 0, 0, 0 | 2,846; 1,345; 835 | 17.7, 24.3, 14.5 | 300, 206, 92.2 | 4.6, 3.1, 3.4 |

The first guess was that the forecast had caused the misses of `basin-plan`. It had not: 9d219d98 misses 2 and 75 on seeds 21 and 22. All are bodies on UHF.
Seed 2, which ran elsewhere, misses 35 in `slow-burst` and 13 in `udp-blocked`.

## The final protocol

The question, set before the runs: which scenarios miss a deadline or a target at full size on the protocol of the release? `basin-plan` has never run at full size, and the start timeouts of `fleet-restart` and `mass-wipe` were undercounted.
