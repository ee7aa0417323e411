# Simulating 60,000 real cores

## Problem

`basin-flood` has 60,000 peers and 822 s of virtual time. It must run the real core, packet by packet, in 10 minutes on
32 cores and 16 GiB, and give the same report on any number of cores. That allows 19,200 CPU-seconds and 280 kB for each
peer, garbage included.

All figures here are real CPU time and memory of the simulator, on a 32-core EPYC virtual machine that other programs
loaded at the same time (load average 5 to 120). Each pair ran once, side by side, so differences under 5% are noise.

## Design

- **Conservative windows.** No packet arrives sooner than twice the least `delay_ms`, so within such a window peers are
  independent. Optimistic execution was ruled out without a trial: it needs to roll a core back.
- **No global event queue.** Each peer keeps its own arrivals, ordered by time, sender and sequence number. A shard scans a
  flat array of wake times, which was 2% of the full run. Senders push onto a lock-free stack for each shard; the order
  of those pushes is the only race, and the sort removes it.
- **A static timeline.** Partitions, churn, addresses and loss are functions of the plan and the time, so they need no
  barrier, and the cluster runner derives the same ones in every process.
- **Caches that cannot change the result.** Signature checks, shard coding and shared bytes return the same value and charge
  the same virtual time on a hit and a miss. They hold only valid records, so a forger cannot grow them.

## What each change gained

The first profile had no hot function. Its top lines were single pointer loads: the run is bound by cache and TLB misses,
since a peer's state is cold at almost every event.

| change | measured on | before | after |
|---|---|---|---|
| A peer runs ahead of the window by its own access delay, so one visit handles more events | `compare-mixed` at 3,000 peers | 159 CPU-s | 146 |
| Transparent huge pages for the heap | the same | 146 | 124 |
| Link timers keep their deadlines in the heap; one allocation for a message's frames; pooled reassembly; shared pieces (measured together) | `basin-flood` at 5%, without its two slowest groups, 150 s | 216 | 192 |
| List answers are allocated once; packets in flight reuse their slice; leeches discard responses undecoded (measured together) | the same at 4%, 300 s | 207 | 192 |

The first three left the report byte for byte the same. The link and list changes are in the product, so devices gain too.

## What did not work

- **Collecting garbage between windows.** In the full run, marking was 19% of the CPU time and write barriers 8%, because
  the collector marks on a quarter of the cores for 40% of the time. Pausing the simulation and marking on all cores removed
  the barriers: 244 to 225 CPU-seconds at 6% scale, under a proportional memory limit. But wall time only went from 93 s to
  91 s, because concurrent marking fills the time that workers wait at the end of a window. It was not worth 90 lines that
  replace the runtime's pacer.
- **Wrong guess: the flood burst would dominate.** The 1,000 leeches do. Each fills its 8 Mbit/s downlink from time 0 to the
  end, which is most of all bytes, and a server cannot tell one from a peer that returns after 30 days. With the burst over,
  the run still took about half of its CPU time.
- **Wrong guess: the live heap would set the memory limit.** It peaked at 8.1 GB, but another 4 GB were unusable holes in
  partly filled spans, so the collector had about 3 GB to work with and ran every 12 s.

## Result

At commit `1ce545a`, the full `basin-flood` took 12,050 CPU-seconds, and 1,309 s on 12 workers that got 9.2 cores.
Its peak resident size was 14.6 GiB under a limit of 15 GiB. On 32 idle cores that is 377 s at perfect efficiency, and 490 s
at the 77% seen here; both are extrapolations.

What is left, by share of that run: garbage collection 28%, the link model 5%, the stand-in cipher 4%. A quarter of the
allocated bytes are HMAC states in the Noise library's key derivation.

## After the single scheduler

The profile was flat again: no function above 3.2%, and 4 to 8 µs for each step of a peer. These changes leave reports byte for byte the same.
Their single gains are below the spread between runs, so the table gives the share of the profile that each addresses.

| change | share |
|---|---|
| The order index keeps four bytes of each ID beside its entry's index | 4% |
| Compact shards are decoded through the cache | 4% of random fleets |
| The scheduler's iterator no longer escapes, and empty effects are not copied | 2% |
| `faults` gets huge pages, and small heaps a ballast | not isolated |
| The invariant check reads a certificate only to report a violation (made after the timings below) | 3% of `basin-flood` |

CPU-seconds on one worker, alternating, six at a time on an otherwise idle virtual machine with 8 cores:

| run | before | after |
|---|---|---|
| `faults --seed 101` | 45, 48, 49 | 35, 38 |
| `faults --seed 104` | 20, 21, 23 | 18, 18, 20 |
| `faults --slow-links --count 30` | 21, 22, 22 | 17, 19, 21 |
| `insiders` at 3% | 20, 24, 25 | 19, 20, 21 |
| `slow-burst` at 10% | 15, 16, 18 | 14, 15, 16 |
| `basin-flood` at 0.4% | 37, 37, 43 | 36, 36, 41 |

Only `faults` gains beyond the spread. Profile-guided optimization added 0 to 10%, mostly within the spread, and would need a profile in the repository.

**The memory limit no longer fitted.** `basin-flood` has 270 kB of live heap for each peer (4.0 GB at 15,000), so 60,000 peers fill the
fixed limit of 15 GiB without any garbage, and no longer fit 16 GiB. The limit is now 70% of the machine's memory. It was first 85%; a machine
of 32 GiB then stopped during a run of 30,000 peers, for an unknown reason. CPU time is linear: 1,594 s at 6,000 peers and 4,062 s at 15,000 on one machine.
