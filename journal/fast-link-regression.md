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

The warm-up is not a cause. Small orders were barely slower on a host with spare capacity; the run of 500 processes was not repeated.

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

## Not kept

- Limiting the debt on slow downlinks too raised NB-IoT's p99 for bodies in `undeclared-links` from 22 to about 25 s in two of four seeds, with one miss.
- At 1 Mbit/s, a lost request can count as expected until the queue drains, which costs another round. Removing that grace for a relay's bodies gained nothing in six seeds.
