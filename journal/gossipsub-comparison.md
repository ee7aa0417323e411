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

The manual's figures are those of the last two commits. Its footprint is from `cee7bf4`.
