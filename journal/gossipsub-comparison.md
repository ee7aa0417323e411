# 500 real processes against gossipsub

Figures are real unless labelled simulated, and are seconds to the last peer of the worst order.
[comparison.md](../docs/comparison.md) has the method.

## Problem

At commit `42d780f`: small 0.178, large 1.27, burst 1.16 and mixed 2.59, against 0.13, 0.99, 1.03 and 1.86 simulated.
With the data on tmpfs, small took 0.117 and large 1.08; that is one run each, and the host was also quieter.
A 64 KiB order cost each peer 41 ms of CPU. For 500 peers that is 20 core-seconds within one second, so two at once saturate 32 cores.

## Wake-ups

The guess was Reed-Solomon and Merkle cost. `perf` gave decoding 3% and encoding under 2%, and the Go scheduler 41%, mostly in system calls.
Even on one thread a peer made 490 context switches for each order. The runtime rounds a sleep down to a millisecond, so a timer woke it twice.

| CPU in a burst, 80 peers, one run each | two threads | one thread |
|---|---|---|
| runtime timer | 4.16% | 3.07% |
| timerfd | **3.15%** | 2.88% |

Two threads stay, for the reason in [daemon-runtime.md](daemon-runtime.md). With 500 peers, six small orders and three pairs of
64 KiB orders, in three alternating runs (`07acb0e`, `09c9579`): CPU 1.58 to 1.73% became 1.32 to 1.33%, small orders
0.155 to 0.176 became 0.139 to 0.147, and pairs 2.23, 2.34, 2.08 became 1.99, 2.06, 2.36, which is within the noise.

## The first order

The first small order was the slowest. The guess was the creation of the log segment, but that happens during the warm-up.
The driver read and reset the emulator's counters during that order, which also hid some of its bytes. It now reads them 0.5 s earlier.

## The first hop

In some small orders every peer was 25 ms late. The guess was a publisher with few subscribers, which only announces.
Now a publisher pushes to every hub neighbor (`cee7bf4`). Simulated, eight seeds: 0.117 to 0.168 became 0.108 to 0.118, at the same bytes.
Pushing to every relay gained nothing more.

## Two large orders at once

Simulated traces of the worst radios show 0.25 s before the first piece, 1.23 s of useful pieces, and 5 to 20 surplus pieces
of the first order in the downlink queue. So the design needs 1.48 s with no surplus. None of these attempts was kept:

| simulated | pairs, two seeds | cost |
|---|---|---|
| unchanged | 1.88, 1.84 | |
| no standing grants while the window is 60% full | 1.74, 1.91 | |
| count standing grants of faster sources toward the need | 1.84, 1.87 | |
| both | 1.79, 1.75 | `basin-flood` at 5%: large orders on 4G 2.07 to 2.25, though 4G bytes in `max-burst` fall from 2.13 to 1.72 |
| both, counting only sources that have sent a piece | 1.79, 1.86 | the saving in bytes is lost |

## Runs

A star marks a run in which the emulator was over 2.5 ms late (p99), because the virtual machine waited for its host.

| commit | scenario | Quorumcast, by seed | at 0% loss | gossipsub, alternating |
|---|---|---|---|---|
| `45e858c` | small | 1: 0.121, 11: 0.135, 12: 0.156, 13: 0.122, 14: 0.130 | | 0.116, 0.122, 0.116, 0.117, 0.118 |
| `cee7bf4` | small | 12: 0.241\*, 13: 0.156\*, 14: 0.130 | 12: 0.201\* | |
| | large | 12: 1.105, 13: 1.083, 14: 1.103 | 12: 1.135\* | |
| | mixed | 12: 1.369, 13: 1.246, 14: 1.233 | 12: 1.148 | |
| | burst | 12: 1.199, 13: 1.053, 14: 1.114 | 12: 1.187 | |
| `ba619e2` | small | 1: 0.132, 11: 0.119, 12: 0.121, 13: 0.251\*, 14: 0.239\* | | 1: 0.116, 12: 0.352\* |
| | large | 2: 1.086, 11: 1.046 | | 2: 3.97, 11: 4.38 |
| | mixed | 4: 2.195, 11: 1.294 | 4: 2.070 | 4: 5.46 |
| | burst | 3: 1.185, 11: 1.129 | | 3: 47 of 50 orders complete |

## Five seeds for both systems

These runs are all at `05e41a3`. None was repeated or omitted. Each Quorumcast run at 20% loss was followed
by gossipsub's on the same seed. The scenarios' own seeds ran on one virtual machine, and seeds 11 to 14 on a second, whose host
was busier: its CPUs waited 118 to 322 s in total during each seed's eight runs. Time allowed only seven runs at 0% loss.

| scenario | seed | system | worst order | median order | sent / payload | RSS, MiB | CPU, % | lateness p99, ms |
|---|---|---|---|---|---|---|---|---|
| small | 1 | Quorumcast | 0.171 | 0.115 | 27.10 | 14.6 | 0.21 | 2.3 |
| small | 1 | gossipsub | 0.119 | 0.110 | 62.73 | 21.5 | 0.23 | 0.4 |
| small | 1 | Quorumcast, 0% loss | 0.127 | 0.107 | 17.19 | 14.6 | 0.17 | 0.8 |
| small | 11 | Quorumcast | 0.136 | 0.106 | 27.07 | 14.6 | 0.18 | 0.5 |
| small | 11 | gossipsub | 0.113 | 0.110 | 62.87 | 21.5 | 0.22 | 0.4 |
| small | 11 | Quorumcast, 0% loss | 0.192 | 0.162 | 17.21 | 14.6 | 0.27 | 3.9 |
| small | 12 | Quorumcast | 0.179 | 0.138 | 27.15 | 14.6 | 0.22 | 5.5 |
| small | 12 | gossipsub | 0.122 | 0.114 | 62.86 | 21.5 | 0.21 | 0.5 |
| small | 13 | Quorumcast | 0.116 | 0.108 | 27.01 | 14.6 | 0.19 | 0.8 |
| small | 13 | gossipsub | 0.113 | 0.111 | 62.97 | 21.5 | 0.21 | 1.0 |
| small | 14 | Quorumcast | 0.188 | 0.163 | 27.28 | 14.6 | 0.30 | 2.8 |
| small | 14 | gossipsub | 0.133 | 0.114 | 62.34 | 21.5 | 0.30 | 2.4 |
| large | 2 | Quorumcast | 1.153 | 1.049 | 2.81 | 17.4 | 0.48 | 1.5 |
| large | 2 | gossipsub | 3.235 | 2.829 | 4.80 | 22.1 | 0.38 | 0.6 |
| large | 2 | Quorumcast, 0% loss | 1.062 | 1.012 | 2.07 | 17.2 | 0.39 | 1.2 |
| large | 11 | Quorumcast | 1.133 | 1.020 | 2.82 | 17.3 | 0.47 | 0.8 |
| large | 11 | gossipsub | 3.209 | 2.830 | 4.82 | 22.2 | 0.37 | 1.3 |
| large | 11 | Quorumcast, 0% loss | 1.264 | 1.214 | 2.13 | 17.3 | 0.55 | 3.8 |
| large | 12 | Quorumcast | 1.622 | 1.070 | 2.84 | 17.4 | 0.50 | 11.1 |
| large | 12 | gossipsub | 3.726 | 3.118 | 4.81 | 22.1 | 0.37 | 1.8 |
| large | 13 | Quorumcast | 1.161 | 1.062 | 2.76 | 17.3 | 0.45 | 1.6 |
| large | 13 | gossipsub | 3.544 | 3.076 | 4.80 | 22.2 | 0.38 | 1.5 |
| large | 14 | Quorumcast | 1.382 | 1.298 | 2.87 | 17.4 | 0.63 | 3.6 |
| large | 14 | gossipsub | 4.446 | 2.977 | 4.83 | 22.3 | 0.54 | 6.9 |
| mixed | 4 | Quorumcast | 1.985 | 0.111 | 3.83 | 17.1 | 0.69 | 0.6 |
| mixed | 4 | gossipsub | 6.060 | 0.863 | 4.02 | 24.7 | 0.33 | 0.4 |
| mixed | 4 | Quorumcast, 0% loss | 2.027 | 0.109 | 2.76 | 17.1 | 0.61 | 0.8 |
| mixed | 11 | Quorumcast | 1.810 | 0.114 | 3.76 | 17.5 | 0.70 | 4.1 |
| mixed | 11 | gossipsub | 9.413 | 1.206 | 3.95 | 25.0 | 0.44 | 2.5 |
| mixed | 11 | Quorumcast, 0% loss | 1.473 | 0.158 | 2.71 | 17.5 | 0.80 | 4.3 |
| mixed | 12 | Quorumcast | 1.162 | 0.109 | 4.89 | 16.8 | 0.48 | 0.8 |
| mixed | 12 | gossipsub | 6.728 | 1.507 | 3.89 | 25.0 | 0.35 | 0.4 |
| mixed | 13 | Quorumcast | 1.251 | 0.162 | 4.32 | 16.9 | 0.64 | 4.1 |
| mixed | 13 | gossipsub | 5.120 | 0.863 | 4.03 | 24.4 | 0.41 | 4.5 |
| mixed | 14 | Quorumcast | 1.793 | 0.170 | 5.00 | 16.8 | 0.66 | 3.6 |
| mixed | 14 | gossipsub | 5.536 | 0.879 | 4.00 | 24.5 | 0.52 | 0.9 |
| burst | 3 | Quorumcast | 1.104 | 0.994 | 2.81 | 21.0 | 2.83 | 1.1 |
| burst | 3 | gossipsub | 47 of 50 complete | 27.658 | 3.11 | 24.7 | 0.27 | 0.4 |
| burst | 3 | Quorumcast, 0% loss | 1.034 | 0.969 | 2.03 | 20.7 | 2.29 | 0.5 |
| burst | 11 | Quorumcast | 1.151 | 0.999 | 2.83 | 21.0 | 2.69 | 0.6 |
| burst | 11 | gossipsub | 49 of 50 complete | 19.957 | 3.13 | 24.7 | 0.25 | 0.4 |
| burst | 12 | Quorumcast | 1.177 | 1.025 | 2.83 | 21.0 | 2.82 | 2.4 |
| burst | 12 | gossipsub | 59.866 | 17.525 | 3.12 | 24.7 | 0.34 | 1.4 |
| burst | 13 | Quorumcast | 3.872 | 1.217 | 2.76 | 21.2 | 3.60 | 4.3 |
| burst | 13 | gossipsub | 60.022 | 21.705 | 3.13 | 24.7 | 0.50 | 1.2 |
| burst | 14 | Quorumcast | 1.580 | 1.180 | 2.86 | 21.2 | 3.67 | 4.5 |
| burst | 14 | gossipsub | 46 of 50 complete | 20.589 | 3.13 | 24.7 | 0.40 | 1.6 |

Seven of Quorumcast's eight misses came with a lateness over 2 ms. That is a correlation: the earlier commits were not run
alternately, so these runs do not exclude a regression. In `compare-small` on seed 1 only the first order was over the target.
In `compare-burst` on seed 13 the three slowest orders were the fourth to the sixth, and the maximum lateness was 199 ms.

| footprint, three concurrent runs | 1 | 2 | 3 |
|---|---|---|---|
| peak RSS, MiB | 23.95 | 24.65 | 24.47 |
| idle CPU, % | 0.016 | 0.013 | 0.014 |
| Mbit/s and sender's CPU in %, 0% loss | 94.2, 20.0 | 94.2, 19.9 | 94.2, 20.1 |
| the same, 20% loss | 94.7, 17.5 | 94.9, 17.5 | 95.2, 17.5 |

## 50d1a2a8 against 4abc533

The worst order, in seconds:

| scenario | Quorumcast | 4abc533 | gossipsub |
|---|---|---|---|
| `compare-small` | 0.135, 0.121, 0.162 | 0.151, 0.141, 0.157 | 0.114, 0.120, 0.121 |
| `compare-large` | 1.05, 0.94, 1.08 | 1.02, 1.01, 0.94 | 3.69, 3.81, 3.66 |
| `compare-burst` | 1.18, 1.09, 0.99 | 2.11, 2.18, 1.24 | 53 to 60, or incomplete |

The median order:

| scenario | Quorumcast | 4abc533 | gossipsub |
|---|---|---|---|
| `compare-small` | 0.117, 0.112, 0.123 | 0.131, 0.112, 0.115 | 0.111, 0.110, 0.109 |
| `compare-large` | 0.93, 0.93, 0.92 | 0.95, 0.94, 0.93 | 3.25, 3.30, 3.20 |
| `compare-burst` | 0.91, 0.92, 0.87 | 1.14, 1.42, 1.05 | 16 to 25 |

Only the burst differs between the two versions by more than their spread. It keeps over half of the cores busy, and the first two runs of 4abc533 also waited for their host.

Without loss, 7e0646a took 0.127, 1.02 and 1.30 s, and gossipsub 0.119, 2.04 and 3.44 s (one run each, on a busy machine).

## 65d44d98 against 4abc533 and the baseline

The manual has the worst orders of these runs. The baseline has no driver for the emulator, so its unchanged daemon ran under the lab of e8ee748f. The median order, in seconds:

| scenario | Quorumcast | 4abc533 | 1dff13b | gossipsub |
|---|---|---|---|---|
| `compare-small` | 0.277, 0.115, 0.121 | 0.110, 0.111, 0.138 | 0.64, 0.66, 0.60 | 0.109, 0.109, 0.111 |
| `compare-large` | 0.98, 0.87, 0.85 | 0.93, 0.90, 0.90 | 4.6, 5.2, 7.6 | 2.6, 2.7, 2.7 |
| `compare-burst` | 12.1, 1.02, 0.89 | 1.03, 1.05, 1.15 | 71, 62, 66 | |

In the three rounds of 65d44d98, each of 240 s, the machine's CPUs waited 617, 192 and 24 s for their host. The burst of 27.9 s was in the first. That fits K63, but the run was not traced.
So the burst was repeated on another machine, whose CPUs waited at most 56 s in a run. 09481ad6 took 1.15, 1.07, 1.10 and 1.01 s, and 4abc533 between them 1.21, 1.42, 1.19 and 1.18 s.

## Footprint of the first release

Three runs on loopback, of `go test ./test/process -run NONE -benchtime 1x -count 3 -bench 'Footprint/9000_|Uplink'`.

| figure | target | measured |
|---|---|---|
| peak RSS through a burst, with 9,000 stored orders | 32 MiB | 24.0 to 24.7 MiB |
| idle CPU | 0.2% | 0.013 to 0.016% |
| sending on a 100 Mbit/s uplink, at 0% and 20% loss | one core | 94 to 95 Mbit/s on 17 to 20% of a core |
