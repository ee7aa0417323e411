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

The warm-up is not a cause in the burst. Small orders were barely slower at 100 processes, but [remain slower at 500](#small-orders-remain-slower).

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

## Small orders remain slower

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

## Not kept

- Limiting the debt on slow downlinks too raised NB-IoT's p99 for bodies in `undeclared-links` from 22 to about 25 s in two of four seeds, with one miss.
- At 1 Mbit/s, a lost request can count as expected until the queue drains, which costs another round. Removing that grace for a relay's bodies gained nothing in six seeds.
