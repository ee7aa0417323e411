# Every scenario at full size

The question, set before the runs: do the scenarios that were tuned at a tenth of their size still pass at full size, on the given seed and on fresh ones?
One machine cannot answer that beside other work: a run of 20,000 peers takes up to 28 GiB and two core-hours, and `basin-flood` takes 51 GiB.

All are simulated, each on a machine with 8 cores and `GOMEMLIMIT=28GiB`, and none had a violation. `basin-flood` has [its own table](where-the-time-goes.md#after-the-work-on-starts-busy-sources-and-queues).
**On [the final protocol](#the-final-protocol), the storms pass, eight scenarios miss deadlines on slow links, and one seed of `hostile-hubs-turning` at an LTE-M peer.**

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

These ran at 65d44d98, and none had a violation. Seeds 31 and 32 had not been used before; 2, 21 and 22 are those that had missed most. `flood-blackout` did not finish at full size in 24 minutes.
`basin-flood` has [its own table](where-the-time-goes.md#the-release).

| scenario | peers | seeds | missed | over 30 s | last own small order, s | last body, s | last catch-up, s | start timeouts |
|---|---|---|---|---|---|---|---|---|
| `basin-drill` | 20,000 | 1 | **282** | 5,160 | 127 | 326 | 139 | 4 |
| `basin-plan` | 12,000 | 1, 22, 31, 32 | 0, **93**, **1**, **3** | 735,661; 716,451; 704,737; 717,834 | 12.7, 16.2, 12.6, 11.9 | 1044, 1063, 1155, 965 | 3.1, 4.0, 4.5, 2.8 | 0; 0; 0; 0 |
| `black-start` | 6,000 | 1, 31, 32 | 0, 0, 0 | 0; 0; 0 | 18.7, 15.6, 13.6 |  | 1.9, 1.6, 1.3 | 0; 0; 0 |
| `blackout-drill` | 20,000 | 1 | **25** | 16,825 | 37.1 | 645 | 412 | 13 |
| `catch-up-max` | 13 | 1 | 0 | 0 | 0.1 |  | 53.3 | 0 |
| `catch-up-mixed` | 390 | 1 | 0 | 2,915 | 1.6 |  | 233 | 0 |
| `compare-burst` | 500 | 1 | 0 | 0 |  | 0.9 |  | 0 |
| `compare-large` | 500 | 1 | 0 | 0 |  | 0.9 |  | 0 |
| `compare-mixed` | 500 | 1 | 0 | 0 | 0.3 | 0.8 |  | 0 |
| `compare-small` | 500 | 1 | 0 | 0 | 0.1 |  |  | 0 |
| `eclipse` | 20,000 | 1 | 0 | 0 | 8.5 |  | 10.4 | 0 |
| `fading-links` | 6,000 | 1, 31, 32 | **7**, 0, 0 | 6,173; 2,656; 3,702 | 19.2, 18.1, 21.0 | 322, 260, 150 |  | 0; 0; 0 |
| `fleet-restart` | 60,004 | 1 | 0 | 0 | 17.0 |  |  | 1 |
| `flood-blackout --scale 0.1` | 2,000 | 1 | **2,847** | 12,405 | 262 | 745 | 610 | 16 |
| `flood-drill` | 20,000 | 1 | 0 | 14,972 | 27.2 | 434 | 2.4 | 0 |
| `forged-flood` | 20,000 | 1 | 0 | 0 | 5.6 | 1.6 | 6.8 | 0 |
| `hostile-hubs` | 4,000 | 1 | 0 | 0 | 9.2 | 9.4 | 5.9 | 0 |
| `hostile-hubs-full-witnesses` | 4,000 | 1 | 0 | 0 | 7.4 | 6.5 | 5.5 | 0 |
| `hostile-hubs-only-witnesses` | 3,982 | 1 | 0 | 0 | 8.6 | 8.8 | 6.6 | 0 |
| `hostile-hubs-turning` | 4,000 | 1, 31, 32 | **15**, 0, 0 | 15; 0; 0 | 56.6, 15.9, 16.0 | 59.1, 17.7, 15.0 | 6.7, 7.7, 13.3 | 0; 0; 0 |
| `idle` | 2,000 | 1 | 0 | 0 | 11.6 |  |  | 0 |
| `idle-carrier-nat` | 1,480 | 1, 31, 32 | 0, 0, 0 | 0; 0; 0 | 11.9, 16.4, 15.8 |  |  | 0; 0; 0 |
| `insiders` | 6,000 | 1, 21, 31, 32 | **2**, **8**, 0, **173** | 7,050; 1,988; 4,918; 5,734 | 31.9, 21.2, 21.5, 30.2 | 412, 150, 336, 253 | 27.5, 27.5, 41.4, 32.0 | 10; 0; 56; 57 |
| `leaked-old-keys` | 2,000 | 1 | 0 | 0 | 2.4 | 1.0 | 10.2 | 0 |
| `machine-faults` | 40 | 1 | 0 | 0 | 0.1 | 0.4 |  | 0 |
| `mass-wipe` | 12,004 | 1, 31, 32 | 0, 0, 0 | 0; 0; 0 | 12.0, 11.2, 11.6 |  | 34.3, 33.8, 33.9 | 7,477; 7,284; 7,519 |
| `max-burst` | 20,000 | 1 | 0 | 0 |  | 1.3 |  | 0 |
| `missed-rotations` | 2,000 | 1 | 0 | 0 | 1.8 | 1.0 | 54.1 | 0 |
| `partition-churn` | 20,000 | 1 | 0 | 0 | 13.0 | 8.2 | 13.6 | 0 |
| `radio-cells` | 546 | 1, 31, 32 | 0, 0, 0 | 0; 0; 0 | 19.5, 17.8, 21.0 |  |  | 0; 0; 0 |
| `regional-rejoin` | 20,000 | 1 | 0 | 0 | 25.1 |  | 28.4 | 0 |
| `slow-burst` | 2,570 | 1, 2, 31, 32 | 0, **26**, **9**, **2** | 7,995; 8,639; 7,180; 8,352 | 25.5, 29.4, 20.1, 24.7 | 348, 171, 312, 226 | 5.9, 6.6, 5.5, 3.3 | 0; 0; 0; 0 |
| `smoke` | 40 | 1 | 0 | 0 | 1.0 | 0.6 | 1.1 | 0 |
| `udp-blocked` | 5,000 | 1, 2, 31, 32 | 0, **1**, 0, 0 | 2,809; 3,655; 2,426; 2,657 | 21.9, 32.2, 17.8, 18.0 | 285, 121, 244, 158 | 1.8, 2.1, 1.7, 1.8 | 0; 0; 0; 0 |
| `undeclared-links` | 6,000 | 1 | 0 | 6,155 | 19.6 | 313 | 2.1 | 0 |

- **Storms.** `black-start` and `mass-wipe` miss nothing. `fleet-restart` has 1 timeout in 60,000 with the full count, and confirms 99% within 13.3 s on LTE-M and every faster class. **In `mass-wipe`, 91 to 94% of the 8,000 starts time out** (R263).
- **`blackout-drill`** missed 917 deadlines at 44cd34af, and 25 after the changes for slow stations. It was not run on real processes again.
- **`hostile-hubs-turning` has the only misses on a fast link,** all at one LTE-M peer, whose 11 neighbors were all hostile and turned at 150 s. From 162 s it sent 10 requests to the witnesses: 7 were lost, and 3 got no answer.
  Its intervals had grown to 15 s, and the eleventh was answered at 199 s. It had an honest neighbor 3 s later. 32730106 misses nothing on these three seeds (18.5, 16.8 and 15.3 s).
  The trace reads as chance, but three seeds cannot exclude a regression.
- **`basin-plan`,** last own small order on the worst seed: 4G 1.8 s at public peers and 0.66 s behind NAT, LTE-M 1.4, NB-IoT 16 and UHF 14 s, against targets of 0.6, 1.5, 10 and 10. At 44cd34af, 4G and LTE-M took 5.2 s on seed 1.
  All but one of its misses are bodies, and all but one are on UHF.
- **The fresh seeds miss too.** `insiders` misses 172 bodies on NB-IoT on seed 32, and `slow-burst` 9 and 2. `fading-links` misses bodies at public 4G peers whose links faded. None of these was traced.
- **`basin-drill`** fell from 385 to 282 misses, but its last small order rose from 53 to 127 s, at one UHF station. One run each, not traced.
- **`flood-blackout`** sends four times the planned rate. 2,803 of its misses are on UHF, and the others on NB-IoT.
- **Idle use,** in MB a month with three orders an hour, against the budget without orders. `idle-carrier-nat`: with a NAT timeout of 150 s, LTE-M 34 to 36 and NB-IoT 39 to **40.6** of 40; with 25 s, 56 to 57 and 67 to 69 of 80;
  unmetered, 101 to 116 of 120. `idle`, with a timeout of 30 s: LTE-M 62 and NB-IoT **82** of 80, and unmetered 93 to 113.
  Without its three orders, `idle-carrier-nat` uses 27 to 29 and 46 to 52 at metered peers, but 115 to **127** of 120 at unmetered ones (09481ad6, three seeds). Why those use more without orders was not traced.
