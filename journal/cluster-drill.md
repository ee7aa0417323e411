# The drill on real machines

Unless stated otherwise, machines are one-core AMD EPYC virtual machines with 4 GiB, joined by tunnels with an MTU of 1,500.
The tunnels use the machines' own cores, and speeds differ between machines. Each row is one run.

## Runs of `basin-drill`

The last peer is the worst over all groups, simulated / real, for the same commit, scale and seed. No run had a violation.

| commit | peers | machines | power loss | missed | last peer, live, s | catch-up, s | CPUs busy, mean | packets late, p99 ms |
|---|---|---|---|---|---|---|---|---|
| 42d780f | 2,000 | 1, with 32 cores | in the process | **103** | 5.7 / 47.7 | 50.0 / 78.7 | 69% | 5,511 |
| 42d780f | 1,000 | 50 | in the process | 0 | 2.2 / 3.0 | 24.1 / 27.2 | 21% | 344 |
| about 2b43364 | 1,000 | 50 | real, on 5 machines | 0 | 2.2 / 3.7 | 24.1 / 25.4 | 21% | 410 |
| 828cd7a | 5,200 | 260 | real, on 26 machines | 0 | 5.2 / 17.7 | 46.6 / 62.9 | 26% | 689 |
| 3fc7077, wired peers at nice -8 | 600 | 26 | in the process | 0 | 2.0 / 4.5 | 22.1 / 19.9 | 22% | 344 |
| 3fc7077 | 600 | 26 | in the process | 0 | 2.0 / 6.3 | 22.1 / 28.9 | 22% | 487 |
| 415b132, wired peers at nice -8 | 20,000 | 1,000; 8 of them with 4 cores | real, on 100 machines | **9** | 4.2 / 35.0 | 36.9 / 45.4 | 32% | 974 |
| 91e4389, wired peers at nice -8 | 20,000 | 1,000 with 2 cores; 8 of them with 4 | real, on 100 machines | 0 | 2.8 / 4.4 | 30.7 / 34.1 | 19% | 36 |
| b419a13 | 2,000 | 1, with 32 cores | in the process | 0 | 2.3 / 27.7 | 19.3 / 50.1 | 60% | 2,317 |

**The second run on 1,000 machines passed.** Two things changed at once, so it does not show which was needed: each machine had two cores, and catch-up now
[delivers the newest orders first on a saturated CPU](saturated-rejoin.md). The returning region's last live order took 3.5 s instead of 35 s, and its catch-up 8.9 s instead of 45 s.
Bytes sent were within 5% of the simulator's, CPU time within 32% (except `lte_m`), and medians of live orders within 32%, apart from large orders at wired peers (247 against 122 ms).
The slowest small orders were published within a second of the late restart of the machines that had lost power, and were late only there. The run took 23 minutes, 13 of them
to start the machines and copy the program.

**The first run on 1,000 machines failed.** All nine misses were live small orders at returning peers of one machine, at most 5 s late. Without that machine's
record, the other 999 have no miss, and their last peer is at 24.1 s. It was the most saturated of all: no idle time for 43 s, against 23 s for the next
and none for the median, while the hypervisor took about 27% of its core. Two of its late peers were due to start at 120 s and logged their start at 130 s.
They then got the orders of 121 to 124 s only at 156 s, near the end of their catch-up, although catch-up asks for the newest small orders first. That was
[a fault in the product](saturated-rejoin.md), and the run on one machine failed in the same group.
The tunnels of six machines also reported missing links at times, and one share could not reach the clock of share 0.

CPU time was within 12% of the simulator's, except for `lte_m`, and bytes sent within 36%. Median latencies of live orders were 1.1 to 4.4 times the simulator's and
the last peer's up to 40 times. The cause is the shared core, which the simulator rightly does not model: packets left the runner 974 ms late at p99, and
with 2 peers for each core the medians agree within 14% (`compare-mixed`, below). It took 23 minutes, ten of them to start the machines.

**The first run on one machine failed.** All 103 misses were in the returning region. It had 62 peers for each core, and a dozen
simulations of other jobs ran beside it when the region returned; the load average passed 1,400, and a sync took 2.8 s
at p99. The second, on the idle machine and with later code, passed with 2.3 s to spare. The host still set its latencies, which are far
above the simulator's: packets left 2.3 s late and a sync took 4.6 s at p99.

**One core is enough for the deadlines of 20 peers, but not for their latency.** Each machine gets its part of the 20,000
forged envelopes a second, and the tunnel takes about a quarter of its busy time. The mean load hides two peaks: all 20
peers work on a 64 KiB order within the same 300 ms, and 8 of them start and catch up together. On 260 machines, medians of live
orders were 1.0 to 3.3 times the simulator's. `compare-mixed`, below, shows that this follows the number of peers for each core.

Two tails of that run:

- A wired peer with 332 neighbors was 9 s late while its machine was saturated and lost a quarter of its time to the
  hypervisor. Such a peer does about a quarter of its machine's work, and gets a twentieth of a saturated core. With
  nice -8 for wired peers (last two rows), their small orders' p99 was 305 instead of 722 ms, and the worst live
  order 4.5 instead of 6.3 s; the routers' p99 was up to 56% higher. One pair of runs, so that is weak evidence.
- One valley peer had the orders of 70.5 to 72 s only at 88 s, 18 s after the partition healed. From 48 s on, its log
  shows only timeouts with the same three stalling peers. This is the protocol's own tail: the simulator's slowest peers are in the valley too.
  After the [starvation test](slow-downlinks.md) was added, the valley's last live order took 6.7 s among four times as many peers.

## The drill with slow links

The runs above had no peer slower than LTE-M. The scenario now has 500 NB-IoT and 500 UHF peers, 2,100 peers without stated rates, and 600 hostile wired
peers of six behaviors. They replace 4G peers behind NAT; the size, the hostile share, the orders and the faults are unchanged.

At 1.6% of its size on two machines with 8 cores, which is 20 peers for each core, the CPUs were 12% busy (peak 81%) and packets 13 ms late at p99.
Eight cores absorb the peaks that saturated single cores at the same ratio. That run had 13 late small orders, all on UHF, and the simulator 32.
At full size and commit d030fcd, the simulator has 656, and no violation. With consumers, a record takes 5.9 kB for each peer.

## What a run on 1,000 machines needed

| problem | evidence | change |
|---|---|---|
| A lost machine counted as 20 peers that deliver nothing, and an order that entered there as missed by all | by reading | Its peers are excluded, the report fails and says so. Every record holds every seal. |
| Share 0 was needed by all | by reading | A share that cannot reach it uses its own wall clock, with a warning. |
| Clock probes queued at share 0 | The error bound was 1 ms on 50 machines and 23 ms on 260, and a machine's bounds in two runs were unrelated | Probes are spread over the time before the start. Not measured again on 260 machines. |
| One share sends a seal to all others at once | by reading | 5 ms apart, first to the shares that publish next. Publishes were at most 36 ms late on 260 machines. |
| Every process expands the plan | At 20,000 peers, a peak of 27 to 33 MiB | The action list is freed, and the peak and CPU time are counted from then: 20 to 22 MiB. Expanding takes 40 ms. |
| Joins at the bootstrap peers | One of their machines was 60% busy in the warm-up of 5,200 peers | Give them more cores. |
| Merge | 997 synthetic records of 20 peers: 10 s and 478 MB | none |

**Power loss on whole machines.** A real cut also kills the runner, and a command may take many seconds to reach a hundred
machines, so the cut cannot be timed from outside. Instead the runner kills its peers at the planned time, saves its record and
exits. The cut follows, and discards what they had not synced. An unsynced test file was gone on all 31 machines, and
the shares ran again 4 to 5 s after the planned cut. Rejected by argument: a journal from which a runner recovers after a cut at any moment. It
would put a sync, on a disk that the cut spares, behind every delivery.

## CPU time in the simulator

The simulator's CPU time was a sixth to a thirteenth of the real one. The first guess was the runner's own overhead. But an unmodified daemon
used 170 µs for each packet that it sent (17.3 s, under `observe`), and a router in the runner 175 µs.

The excess of the first run on 50 machines fits two terms: 125 µs for each sleep of 1 ms or more, and 2 ms for each
sync of the log. Simulated before / after / real, in ms for each peer:

| group | 1,000 peers, the fitted run | 5,200 peers, after / real |
|---|---|---|
| wired | 1,222 / 7,386 / 7,790 | 7,583 / 7,854 |
| router_4g | 314 / 3,100 / 3,214 | 3,385 / 3,598 |
| cellular_4g | 95 / 1,198 / 1,220 | 1,205 / 1,210 |
| region | 60 / 573 / 587 | 576 / 585 |

The terms are counted but delay nothing. A fixed delay for each packet was rejected by argument: it would saturate a simulated
peer at 8,000 packets a second, while a real one takes 20,000 forgeries a second at 7 to 14% because it hardly sleeps. It also
leaves every seed's latencies and bytes as they were. `lte_m` stays 2.6 times above the real figure, because its `verify_ms` of 2.2
describes a processor that these machines do not have. On machines with 5 cores, real CPU time was 21 to 34% above the model.

## `compare-mixed` at 500 peers

With 60 s of warm-up and 80 s of duration in both runners; the orders are those of the file. The figures are the largest
differences from the simulator over the three groups. All runs passed.

| machines | peers for each core | limited machines | p50 | p99 | bytes sent | figures within 25%, of 15 |
|---|---|---|---|---|---|---|
| 50 | 10 | 50 | +207% | +414% | +36% | 5 |
| 260 | 1.9 | 32 | +25% | +31% | +2% | 13 |
| 50, with 5 cores | 2 | 0 | +14% | +35% | ±2% | 14 |

The second run had the clock error above. **The one figure that still misses 25%** is the p99 of small orders at wired peers,
57 against 42 ms. Real syncs took 2.7 ms at p50 but 12.8 ms at p99, where the simulator takes a constant 5 ms, and packets were 2.3 ms late at p99
on each hop. Those are of the size of the gap; the cause was not isolated by an experiment.

## Faults of real machines

`machine-faults` with `observe`, on 40 machines, with the daemon of commit 4cd2cdc. The machines dropped 20% of the packets that they sent
(except the replaced one, afterwards), and 2,100 orders entered at all of them.

| fault | extent |
|---|---|
| power cut | a machine with a slow disk; a bootstrap machine for 30 s; all 40 at once, under load |
| slow disk | 20 and 10 operations a second, for the last 5 minutes |
| full disk | 3 machines for 70 s; one daemon was killed and started while its disk was full |
| pause | 5 s and 80 s |
| one-way partition | 5 machines that could not send for 45 s; 5 that could not receive for 40 s |
| replaced machine | 1, with an empty disk |
| stepped clock | 57 years back, 13 years ahead, 1 hour back, and each back again |

It passed: every order was confirmed, all 40 final logs had 2,100 entries, and there was no miss or violation. The slowest live order took
7.3 s and the slowest catch-up 10.9 s, both at a slow disk. The outages were written afterwards, from the recorded times of the faults and restarts.
The run had no rotation, and found nothing to fix in the daemon or the store.

As a control, 10 more machines ran a build without the sync of an append, through the same cut of all machines. It failed
with 19,770 lost deliveries, so the cut and the judgement both work.

## Agreement with the simulator

These times end at the log, not at a consumer. Each cell is simulated / real, from one run on AMD EPYC virtual machines behind tunnels with an MTU of 1,500.

`compare-mixed` with 60 s of warm-up and 80 s of duration, on 50 machines with 5 cores, none of them limited:

| group | small p50, ms | small p99 | large p50 | large p99 | sent, kB |
|---|---|---|---|---|---|
| wired | 28 / 30 | 42 / 56 | 78 / 88 | 417 / 425 | 8,983 / 9,133 |
| cellular | 64 / 67 | 79 / 93 | 168 / 178 | 1,210 / 1,261 | 257 / 253 |
| radio | 92 / 94 | 368 / 360 | 283 / 294 | 1,795 / 1,803 | 143 / 143 |

`basin-drill`: 20,000 peers on 1,000 machines with two cores (eight with four), of which 100 lost power. It **passed, with no violation and no missed deadline**.
Wired peers ran at nice -8. Times in seconds are those of the last peer.

| group | small p50, ms | small, s | large, s | catch-up, s | CPU, s | sent, kB | real peak, MiB |
|---|---|---|---|---|---|---|---|
| wired | 45 / 57 | 0.3 / 2.5 | 0.5 / 1.0 | 1.4 / 2.6 | 8.4 / 11.0 | 34,377 / 34,310 | 33 |
| router_4g | 100 / 118 | 0.9 / 2.7 | 0.9 / 1.3 | 1.4 / 3.0 | 3.0 / 4.0 | 1,504 / 1,429 | 24 |
| cellular_4g | 100 / 116 | 1.2 / 2.9 | 0.9 / 1.3 | 1.7 / 3.0 | 1.2 / 1.4 | 352 / 356 | 23 |
| tablet_4g | 100 / 116 | 0.9 / 2.6 | 0.9 / 1.2 | 1.2 / 2.7 | 1.1 / 1.2 | 278 / 279 | 23 |
| lte_m | 254 / 238 | 2.8 / 4.4 | 2.7 / 2.9 | 5.2 / 4.9 | 2.5 / 1.1 | 151 / 151 | 23 |
| valley_router | 109 / 143 | 0.6 / 2.4 | 1.0 / 1.2 | 7.0 / 9.3 | 3.2 / 3.9 | 2,180 / 2,091 | 24 |
| valley | 109 / 131 | 0.7 / 2.8 | 1.3 / 1.3 | 30.7 / 34.1 | 1.3 / 1.5 | 531 / 523 | 23 |
| region | 116 / 145 | 0.9 / 3.5 | 0.9 / 1.3 | 7.6 / 8.9 | 0.6 / 0.6 | 143 / 146 | 23 |

The figures that differ by more than half have these causes:

- **The last small order.** The machines that lost power resumed 3 to 4 s late, so their 2,000 peers started, 20 at a time on two cores, just as four orders were published.
  All other 4G and wired peers had those within 0.5 s. Given the same late start, the simulator's slowest order is one of the four too, at 0.9 to 1.3 s; it charges nothing for starting a process.
  The last catch-up in the first four groups is that of the same restarted peers, and the region's 8,000 peers start eight at a time on each machine.
- **Large orders at wired peers, and the 99th percentiles.** Ten peers share each core, and packets were 36 ms late (p99); the report counts 476 machines as limited. The simulator gives each peer its own.
- **CPU time of `lte_m`.** The simulator gives it a processor that is 31 times slower; real processes all have the same one.
