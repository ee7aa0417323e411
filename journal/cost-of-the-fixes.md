# What the fixes since f9d45ab cost

Each bug's file has its own cost. These are the totals.

## Real processes

`quorumcast-lab emulate scenarios/NAME.json --scale 0.3 --stop-when-complete --warmup 30s`: 150 peers at 20% loss, three alternating runs on an idle machine with 32 cores.

| | f9d45ab | f3de9e9 |
|---|---|---|
| `compare-small`, last peer of the worst order, s | 0.095 to 0.098 | 0.101 to 0.111 |
| `compare-small`, median peer of the median order, s | 0.059 to 0.060 | 0.063 to 0.065 |
| `compare-large`, last peer of the worst order, s | 0.815 to 0.866 | 0.873 to 0.890 |
| `compare-large`, bytes sent for each byte of payload | 2.38 to 2.42 | 2.37 to 2.42 |
| `compare-small`, mean peak memory, MiB | 17.3 | 18.2 to 18.3 |
| `compare-small`, mean CPU, % of a core | 0.23 to 0.24 | 0.26 to 0.28 |

At 5dcabc4, in three further alternating runs of `compare-small`, the last peer of the worst order took 0.100 to 0.118 s against 0.096 to 0.104 s. Peak memory was 18.6 MiB against 17.3,
and CPU 0.27 to 0.33% of a core against 0.25 to 0.27%. At b5bf2af, `compare-large` took 0.878 to 0.922 s against 0.813 to 0.868 s, with the same bytes.
At 3ba1814, `compare-small` took 0.105 to 0.138 s against 0.096 to 0.099 s, with 18.6 MiB against 17.3, and 0.27 to 0.29% of a core against 0.24 to 0.27%.
At 6006cea, it took 0.097 to 0.132 s against 0.097 to 0.101 s, with 19.0 MiB against 17.3, and 0.26 to 0.27% of a core against 0.24%.

## Simulated

Missed deadlines at full size, with `quorumcast-lab simulate scenarios/NAME.json --seed N`. No run had a violation. "Dead" is `--kill-witnesses 0`.

| Scenario | Seeds | f9d45ab | 2da429d |
|---|---|---|---|
| `slow-burst` | 1, 9101, 9102 | 0, 62, 0 | 1, 43, 1 |
| `insiders` | 1, 9101, 9102 | 4, 8, 0 | 3, 12, not run |
| `fading-links` | 1, 9101, 9102 | 7, 0, 3 | **21**, not run, not run |
| `hostile-hubs`, `hostile-hubs-turning`, `undeclared-links`, `idle`, `idle-carrier-nat`, `leaked-old-keys`, `catch-up-mixed`; `missed-rotations` dead | 1 | 0 | 0 |
| `eclipse` and `partition-churn`, also dead; `missed-rotations`, `forged-flood`, `regional-rejoin`, `max-burst`, the other two variants of `hostile-hubs`, `catch-up-max`, `machine-faults`, `smoke`, the four `compare` scenarios | the given one | 0 | not run |

Later builds ran these:

| Scenario | Seeds | f9d45ab | Build | Misses |
|---|---|---|---|---|
| `fading-links` | 1, 9101 | 7, 0 | 631e980 | **16, 13** |
| `fading-links` | 1 | 7 | d64971d | **14** |
| `insiders` | 1 | 4 | d64971d | **14**, of which 12 are small orders, against 1 |
| `insiders` | 9101 | 8 | ff4ce500 | **20**, of which 19 are large orders |
| `insiders` | 1 | 4 | ff4ce500 with a prototype of the fix of N71 | 0 |
| `insiders` | 9101 | 8 | The fix of N71 | **25**, all large orders |
| `fading-links`, only the order of 64 KiB at faded relays | 1 | 7 | The fix of N71 | **12** |
| `slow-burst` | 1, 9101, 9102 | 0, 62, 0 | d64971d | 2, 57, 1 |
| `hostile-hubs`, `idle`, `idle-carrier-nat` | 1 | 0 | d64971d | 0 |
| `missed-rotations` and `partition-churn`, dead | 1 | 0 | 3ba1814 | 0 |
| `eclipse`, dead | 1 | 0 | 218450e | 0 |
| `hostile-hubs`; `missed-rotations` and `partition-churn`, dead | 1 | 0 | 6006cea | 0 |
| `basin-drill` | 1 | 123 | | not run |

**`fading-links` and the large orders of `insiders` still lie outside the spread of f9d45ab.** Each is the cost of a fix, on a link that is already full:

- The late small orders of `insiders` were a defect of the counter's visits, [N71](bugs/N71-counter-visits-overflow-slow-downlink.md).
- Its late large orders are 64 KiB on NB-IoT. The counter's statements and visits to 8 witnesses take about 15 kB of that downlink, before and after the fix of N71.
  In a reduced fleet on seed 9101, the 99th percentile of large orders was 91.0 s at f9d45ab, 95.4 s at ff4ce500, 94.2 s with that fix, and 91.8 s without the counter (one run each).
- The misses of `fading-links` are 64 KiB at public relays that have faded to 60 kbit/s. The leaves' late offers cause the rise: see [K56](bugs/K56-K57-fades.md#late-offers).

### At reduced scale

Seed 1 at scales of 0.02 to 1, for f9d45ab and f3de9e9. Neither has a violation. Neither misses a deadline in `basin-flood`, `catch-up-mixed`, `eclipse`, `fading-links`,
`forged-flood`, `hostile-hubs`, `idle-carrier-nat`, `insiders`, `leaked-old-keys`, `machine-faults`, `missed-rotations`, `partition-churn`, `regional-rejoin` or `undeclared-links`,
nor in `eclipse`, `missed-rotations` or `partition-churn` with all witnesses killed.

`slow-burst` at scale 0.2 misses 0, 8 and 6 deadlines on seeds 1 to 3 before, and 1, 6 and 11 after.
`faults --slow-links --seed 70000 --count 400` has 19 misses in 17 seeds at f9d45ab, and 30 in 21 seeds at 794e799. That is no chance: of 1,200 seeds, 57 fail at f9d45ab and 93 at 242c3a4.

- In 16 of the 93, every late order was in the log in time, and in 19 some were, against 1 before. That count rose from 0 to 12 of 300 seeds between ec94401 and a7aaaf6.
  In 12 of the 19, the late order was issued within 2.5 s after a start on an empty or old disk. By reading, the cause is b514fff: such a command used to be skipped and reported at once.
  It now waits for an inquiry that may show it to be new, and later orders wait with it. [N21](bugs/N21-slow-stations-hold-logged-orders.md) has the traces.
- The other 77 compare with 56, a difference of about two standard deviations. A UHF peer sends 8% more, mostly for its counter. Without the updates of that counter, as many seeds failed.
  Builds in between showed no single cause.

### Causes on slow links

All figures are for `faults --slow-links --seed 70000 --count 1200`. The count of failed seeds varies by about 9 with any change of timing.

| Build | Failed seeds | Misses | Listed as in the log in time | Slow peers with a small order over 20 s, of 4,800 | kB sent by an NB-IoT peer |
|---|---|---|---|---|---|
| f9d45ab | 57 | | | | |
| 631e980 | 87 | 121 | 28 | 562 | 152 |
| fc91bfe, with the fixes of M24, K60 and [N42](bugs/N42-needless-waits-on-slow-links.md) | 82 | 133 | 22 | 432 | 170 |
| The fix of N71 | 90 | 129 | | | |

**The totals are no better than at 631e980, and still worse than at f9d45ab.** On 400 seeds, nearly all of those fixes together left the bytes at 154 kB, so other commits in between probably caused that growth.
Of the 82 seeds, two showed [N44](bugs/N44-seal-hides-a-timed-hold.md) and one K14. A script classified the trace of one late order for each seed and peer, 80 in all:

| Cause | Count | Defect |
|---|---|---|
| A live order was late on a downlink that was over 70% busy | 26 | None was found. On UHF, 16% of the bytes are duplicates |
| A catch-up was late | 19 | None was found |
| The downlink was under 70% busy | 14 | Two waits of N42 were of this kind. Other traces showed dead sources and runs of lost packets |
| The order was in the log, and waited for an inquiry (8), a clock (3), the snapshot (1) or something else, such as an earlier order (9) | 21 | One wait of N42. [N21](bugs/N21-slow-stations-hold-logged-orders.md) has the waits that stay |

`fading-links` at full size misses 16 and 13 deadlines on seeds 1 and 9101 at 631e980, against 7 and 0. A tenth of that fleet does not separate the builds: each run had 0 to 2 misses.
In one trace of 20 faded relays at fc91bfe, each queued 225 offers in 40 s against 95 at f9d45ab, since a leaf now offers every order to the relays that have not offered it. It also sent 14 counters.
Its uplink estimate fell within 4 s, so Y31 is not the cause there.

The fix of N71 changes little in the slow-link test, whose fleets have 3 witnesses. With it, seeds 70518 and 71000 run a command after a later order, and 70110 and 70144 show K14.
The first three also do so at ff4ce500. In 71000, a rotation arrives just before the later order runs, as in the limit of [N44](bugs/N44-seal-hides-a-timed-hold.md). Both reversals are U12; N44's file has the traces.

## Availability

Without a witness in reach, deliveries and publications wait 10 to 20 s after a start or an outage. So they do while only one of several witnesses has been up for 30 s. So do consumers after a start, while the witnesses still run f9d45ab.
A station with one or two witnesses also waits up to 10 s while those doubt their own heads ([E75](bugs/E75-only-witness-ends-the-wait.md)). Behind a peer with a disk cap, the orders of a catch-up can wait up to 60 s for earlier, pruned ones.
