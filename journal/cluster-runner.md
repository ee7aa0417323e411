# The cluster runner

All real figures are from one virtual machine with 32 AMD EPYC cores, which other jobs kept busy.

## Design

| problem | choice | rejected, by argument |
|---|---|---|
| Link model without root | The sender applies its half of the model and sends at once, with the arrival time; the receiver holds the packet. Real transit hides inside the modelled delay, and lateness can be measured for each packet. | A relay process for each machine: an extra hop, and one CPU in front of all peers. |
| `power_loss` | A process that the plan will cut off gets a file system that keeps writes in memory until `fsync`. `SIGKILL` then discards them. A peer that never syncs loses 2 of 2 orders this way, and none to a plain kill. | An undo journal applied after the kill: it must itself survive the kill, and every peer pays for it. |
| Many machines | Each share derives the plan and writes a record. Shares exchange only seals, republish requests and clock readings. | A coordinator with a live checker. It would end a run exactly on time, but makes 1,000 machines depend on one. The price is a fixed `--linger`. |
| History on thousands of disks | Hard links to one log. 20 peers with 9,000 orders take 45 MB together. | A copy for each peer. |

A record of 20 peers and 20 orders is 21 kB, because deliveries are stored as indexes into the plan.

## CPU

On `smoke`, the first version used 42 CPU-seconds. Ordinary system calls on the socket woke the Go runtime's monitor
thread for every packet; raw non-blocking calls brought that to 21. One thread instead of the daemon's two then
took a 4G peer of `compare-mixed` from 901 to 592 ms at the same latency (50 peers, one run each, side by side).

Every hostile process signed the whole history, and took 98 MiB against an honest peer's 31. Now only the
behaviors that use old orders do.

## Agreement with the simulator

`compare-mixed` at a tenth of its size, with 20 s of warm-up and 60 s of duration. The report found no host limit
(packets 1.6 ms late at p99). Simulated / real:

| group | small p50, ms | small p99 | large p50 | large p99 | sent, kB |
|---|---|---|---|---|---|
| wired | 16 / 16 | 48 / 47 | 46 / 50 | 361 / 333 | 7,926 / 7,849 |
| cellular | 48 / 51 | 66 / 77 | 212 / 217 | 1,027 / 1,064 | 267 / 256 |
| radio | 86 / 88 | 160 / 171 | 275 / 278 | 1,666 / 1,646 | 141 / 159 |

The largest difference is 16%. Two other runs of that size, with two threads for each peer, were within 14% and 24%; the 24%
was bytes, which depend on which few peers become relays. On `catch-up-max`, the returning peer was complete after
56.9 s in both runners, with bytes within 1%.

**At the full 500 peers, none of six runs agreed within 25%, and the report marked every one as limited by the
host.** All passed. Latency and bytes follow the lateness:

| run | host busy, mean | packets late, p50 / p99 ms | cellular small p50 | large p50 | large p99 | sent |
|---|---|---|---|---|---|---|
| tree broadcast | 74% | 1.0 / 43 | +36% | +45% | +18% | +22% |
| shards | 78% | 7.6 / 487 | +151% | +623% | +256% | +88% |
| shards | 88% | 12.8 / 1,638 | +245% | +1,141% | +554% | +135% |
| shards | 83% | 9.1 / 819 | +160% | +609% | +441% | +87% |
| shards | 48% | 1.6 / 290 | +36% | +252% | +145% | +51% |
| shards, one thread, 60 s warm-up and duration | 80% | 1.9 / 244 | +61% | +253% | +61% | +41% |

Lowering the run's nice value (third row) did nothing, because the kernel groups processes by session.

Other jobs are not the only possible cause. A 4G peer uses about 0.45 s of CPU in this scenario, and the simulator
spreads a 64 KiB order to the median peer in 0.17 s. If such an order costs a peer 15 ms, 500 peers need 7 CPU-seconds
within about a third of a second, which is most of 32 cores. That is an estimate; an idle machine was not measured. The
comparison at full size needs an idle machine, or several: [cluster-drill.md](cluster-drill.md) has it, and the calibration of CPU time.

**The simulator's CPU time was 4 to 16 times too low** (46 against 424 ms for that 4G peer). In a profile with two
threads, 42% of the samples are in Go's scheduler and the kernel's sleep and wake-up, 10% in the runtime's monitor, 13% in
`sendto`, and 7% in the core's packet handling. The simulator charges 3.5 µs for a wake-up, which on this virtual machine costs tens
of microseconds. Part of the excess is the runner's own: it wakes once when a packet arrives and again when it is due.
Not tried: leaving the socket unpolled while a timer is nearer than the shortest path delay.
