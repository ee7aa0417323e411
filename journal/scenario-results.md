# Scenario results by seed

All figures are simulated, with `quorumcast-lab simulate scenarios/NAME.json --seed N`, at full size unless a scale is given. No run had a violation.
The unmarked rows of "Other scenarios" in the manual are from 883ecee, except `eclipse`. The marked ones are from 31a03da and c744dd4, and the table of confirmation times is no newer.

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
