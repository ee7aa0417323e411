# Why fast links became slower

## Problem

On 500 real processes and 32 cores, [one scheduler](one-scheduler.md) measured 0.34 against 0.11 s for small orders at the last peer,
1.86 against 1.05 s for a burst, 34% more CPU and 23% more memory than at 1d30abd.

## Causes

| Last peer, in seconds | 1d30abd | c744dd4 |
|---|---|---|
| simulated `compare-small`, `compare-large`, `compare-burst` (one seed each) | 0.11, 1.00, 1.03 | 0.12, 0.99, 1.50 |
| simulated burst of 8 orders after 30 s of warm-up, 3 seeds | 0.98 to 1.04 | 1.32 to 1.44 |
| 100 real processes, 12 s of warm-up, one run: small, burst | 0.10, 1.03 | 0.12, 1.41 |

The warm-up is not a cause in the burst. Small orders were barely slower at 100 processes, but [remained slower at 500](#small-orders-at-f8d335f).

**Stale debt in the credit window (fixed).** Pieces of overdue requests are charged as they leave the downlink's queue, so the debt remains when the queue
has drained. A 1 Mbit/s peer then left its link idle for 0.39 s before it requested the next body. An idle downlink now limits the debt to the awaited bytes.

**Encoded pieces in the cache (fixed).** Each 64 KiB order kept about 300 kB of pieces beside its payload until the cache was full, which was most of the live heap.
An encoding now releases the pieces that have been unused for 3 s.

**Syncs (open).** In merged profiles of about 55 real processes for each commit, CPU time rose from 19.6 to 22.5 s. State writes took 1.6 s, about half in the core's disk writer and half for the lab's
consumer, which 1d30abd did not run. A large order now costs six syncs instead of one: two for its saved header, one for the log, one for the marker, and two for the acknowledgement.
Saving a header only when a predecessor waits, or after some seconds, would remove two. It was not done: the checker requires a verified header to survive a crash after
250 ms and six syncs. An append-only file of headers would keep that rule with one sync and no rename.

**File-backed pages (open).** They are 1.9 of the 3.6 MB by which the mean resident set grew in the lab's binary.

## Results

| | before | after |
|---|---|---|
| `compare-burst --scale 0.4` with 20 orders and 30 s of warm-up, seeds 11 to 18: last peer | 1.19 to 1.61 s, median 1.35 | 1.09 to 1.27 s, median 1.17 |
| 60 real processes, 3 pairs of runs: largest resident set of a 4G peer | 28.0 to 28.8 MB | 26.4 to 26.7 MB |
| the same: its CPU time | 498 to 541 ms | 495 to 538 ms |
| the same: last wired peer | 0.32 to 0.38 s | 0.35 to 0.41 s |
| `slow-burst --scale 0.2`, seeds 1 to 8: missed | 380 | 328 |
| `undeclared-links --scale 0.1`, seeds 1 to 4: missed | 0 | 0 |

The last wired peer was later in each real pair, but not in simulation, and the median did not move. More frequent collections of the smaller heap are an untested explanation.

## Small orders at f8d335f

After both fixes: `emulate scenarios/compare-small.json --stop-when-complete --warmup 30s`, 500 real processes, three alternating runs on an otherwise idle machine.

| | 1d30abd | f8d335f |
|---|---|---|
| last peer of the worst order, s | 0.132, 0.124, 0.156 | 0.204, 0.424, 0.380 |
| last peer of the median order, s | 0.110, 0.108, 0.125 | 0.119, 0.146, 0.144 |
| emulator lateness, p99, ms | 0.7, 0.5, 3.2 | 0.5, 18.7, 6.9 |
| bytes sent per payload byte | 27.1 | 42.4 to 43.4 |
| idle bytes a second for each peer, as reported | 131 to 139 | 4,107 to 4,519 |
| host CPU, s | 165 to 181 | 227 to 251 |
| mean peak RSS, MiB | 14.7 | 17.2 |

The two slowest runs waited for their host, but the quiet one is outside the old range too. The bytes are now above half of gossipsub's 62.
Link measurement that continues after the warm-up is the suspect for the idle bytes; a longer warm-up would test that.

## Four further changes

Their separate measurements were lost, so the reasons are those of the commit messages. Only their sum was measured again, together with all other changes up to 7e0646a.

| commit | change | reason |
|---|---|---|
| b8bc314 | poll a busy socket at a quarter of the shortest round trip | wake-ups took most of the CPU time in a burst |
| d13ed1c | create the log's first segment at the start | the first order took three syncs, and 0.1 s longer |
| 74f0d8b | a second thread only at hubs and operators' peers | it cost a tenth more CPU time, and up to 2 MiB |
| 35fccc3 | predictable shard ranges for each relay | a request to a relay that was still receiving matched a seventh of its shards |

[The comparison](../docs/comparison.md) has the worst orders. Small ones are now faster than at 1d30abd, single large ones within its range, and **bursts still slower**.
The same real runs, for the median order:

| seconds, three runs | 1d30abd | 7e0646a |
|---|---|---|
| `compare-large`, median peer | 0.77, 0.89, 0.74 | 0.63, 0.61, 0.61 |
| `compare-large`, last peer | 1.03, 1.18, 1.03 | 1.06, 1.06, 1.05 |
| `compare-burst`, median peer | 0.69, 0.66, 0.67 | 0.73, 0.60, 0.63 |
| `compare-burst`, last peer | 1.00, 1.00, 1.00 | 1.17, 1.09, 1.10 |

In the two quieter bursts, 99% of the peers had every order within 1.11 s, so at most five peers for each order cause the rest of the gap. [Later traces](live-body-latency.md) found the causes.

**Bytes.** Link measurement is the excess. Real `compare-small` sends 33.7 bytes per payload byte after 30 s of warm-up, and 26.7 after 150 s, when idle traffic is 80 B/s.
A simulated trace with 30 s divides 33.5 by packet size: envelopes 17.0, trains and MTU probes 6.0, acknowledgements 4.8, offers and other short packets 3.7, the rest 2.0.
One real run just before bd779b3, which redesigned rate estimates, sent 41.2. Postponing the trains would only move them out of the measured period, and was not done.

**`basin-flood --scale 0.05`**, simulated at 7e0646a: last peer in seconds, on seeds 1 and 11 to 14.

| | target | small orders | target | larger orders |
|---|---|---|---|---|
| 4G at 8 Mbit/s | 0.8 | 1.28, 0.45, 1.28, 0.37, 0.58 | 2 | 1.94, 1.76, 1.65, 2.50, 2.17 |
| weak 4G | | 0.67, 0.71, 0.85, 0.69, 0.63 | | 3.10, 3.07, 2.84, 3.18, 2.97 |
| LTE-M | 1.5 | 2.04, 9.16, 1.84, 2.16, 2.01 | 4.5 | 4.02, 6.95, 4.06, 4.66, 5.69 |

## Not kept

- Limiting the debt on slow downlinks too raised NB-IoT's p99 for bodies in `undeclared-links` from 22 to about 25 s in two of four seeds, with one miss.
- At 1 Mbit/s, a lost request can count as expected until the queue drains, which costs another round. Removing that grace for a relay's bodies gained nothing in six seeds.
- Two changes were simulated together on one seed, which is too little to keep them. `restartRequests` charged a request to the pacing budget only once, instead of again when its source completes.
  `hedgeHeader` asked as many sources as copies fit into 0.1 s. In `compare-large` the radios' median fell from 0.88 to 0.83 s, but their last peer rose from 1.09 to 1.11 s.
  In `basin-flood --scale 0.05`, LTE-M's last small order fell from 2.39 to 1.36 s, but its last body rose from 4.42 to 4.76 s, and the satellites' from 3.57 to 4.84 s.

## After sessionless starts and shared syncs

`compare-small` with seed 41 on 500 real processes, alternating on an otherwise idle machine with 32 cores. Seconds to the last consumer of the worst order:

| | runs | the median order | mean peak RSS, MiB |
|---|---|---|---|
| 4abc533 | 0.132, 0.152, 0.136 | 0.112, 0.119, 0.109 | 18.9 |
| 690839c1 | 0.131, 0.130, 0.152 | 0.118, 0.116, 0.114 | 22.0 |

The two do not differ beyond their spread, and both miss the target of 0.10 s. The wait in the sender's queue is [the hub's uplink](busy-sources.md#small-orders-no-gain).
