# The targets for speed that are still missed

Each row has the measured cause of a miss, and an attempt that failed. S is simulated and R is real. Times are seconds to the last peer of the worst order.
The figures and causes of `basin-flood` are those of 01aeb0ad; [a later run](where-the-time-goes.md#the-release) was slower on 4G and LTE-M, with 2.9 and 7.0 s for small orders. The other simulated ones are [the full-size runs](full-size-runs.md#the-final-protocol) of 65d44d98, one for each seed. Attempts ran on reduced fleets unless they say otherwise.
Commits 52c71faa, 5445105d, fec57f45, 4917840c, a394b3a0, f8028684 and c9001705 hold their switches.

| target | measured | cause | failed attempt |
|---|---|---|---|
| `basin-plan`, own small, 4G: 0.6 | S: behind NAT 0.57, 0.66, 0.56, 0.59; public, with restarted peers, 1.8, 1.3, 0.64, 0.94. **The release is slower**: 1.3 to 1.4 on a fleet of 373 | [A command's wait for a clock](slow-starts.md#a-commands-wait-for-a-clock), if the newest link does not answer. A command also waits 0.25 for [lower orders](reordering-window.md). The public peers of the full size were not traced | Taking the first answer of any link gave 0.41 to 0.56 on that fleet, and the full-size figures. It [repeated commands](slow-starts.md#a-neighbor-that-was-resumed-too), and was withdrawn (9ef610be) |
| the same, NB-IoT and UHF: 10 | S: 11.2 to 16.2, and 11.9 to 13.8 | A clump of own orders fills the modem, a push is lost, and each further attempt takes 3 to 5 s ([own orders](own-orders.md#what-remains)) | A tenth of the queue for other orders instead of 0.3: UHF 17.8 → 15.9, within the spread. A limit on the queue: 13.3, and 11.5 without it (f8028684) |
| `basin-flood`, small, 4G: 0.6 | S: 1.2 | Of the last ten behind NAT, 32 to 69% is `held`. The typical order waits 23% for its hub's uplink ([timeline](where-the-time-goes.md#after-the-work-on-starts-busy-sources-and-queues)). **What holds them is [still unknown](#the-hold-on-4g)** | Four other sequences of the hub's packets: p99 0.158 → 0.147, and weak 4G later ([busy sources](busy-sources.md#small-orders-no-gain), 5445105d). **None addressed the hold** |
| the same, LTE-M: 1.5 | S: 2.5 | Nine of the last ten had asked a faulty source; 77% of their time is requests and retries (timeline) | Four pushers instead of two, 400 LTE-M peers, three seeds: 1.15, 1.89, 1.21 → 1.07, 1.40, 1.03, for 14 to 18% more metered bytes (52c71faa). It was not kept for that cost, and not run at full size |
| the same, NB-IoT and UHF: 15; 18 | S: 20; 22 | A lost push crosses the queue of bodies twice; 57 to 59% is `retry` (timeline) | A constant queue of 0.65 s: NB-IoT 15.5 → 12.4, but 25 → 92 missed bodies ([forecast](queue-forecast.md), fec57f45). Eight [other limits](queue-limit.md) made the same trade (4917840c, a394b3a0) |
| `basin-flood`, 64 KiB, 4G: 2 | S: 2.3 | The public uplinks are full for the first 1.5 s, and symmetric NAT reaches no others (busy sources) | Windows for each source: the last of a reduced fleet 1.97, 1.85 → 1.85, 1.86. Requests of 6 or 16 pieces and a smaller margin were no faster (5445105d) |
| the same, LTE-M: 4.5 | S: 4.7 | [Three traces](#64-kib-on-lte-m): the link is full for 2 s, and then idle for about 1 s while the last one or two pieces are requested again | Windows for each source: 4.27, 3.93 → 3.75, 4.05, within the spread. **Spare pieces helped**: 3.4 to 4.2 → 3.1 to 3.7, for 9 to 19% more metered bytes (c9001705) |
| 0 missed, `basin-plan` | S: 0, 93, 1, 3 | Bodies on UHF in a clump of own orders; pieces get 51% of the link ([trace](slow-starts.md#own-bodies-in-basin-plan)) | Comparisons that yield halved the misses, 40 → 19 (cd51c117). No escape to witnesses added nothing (52c71faa) |
| 0 missed, `slow-burst` | S: 0, 26, 9, 2 | 16 KiB on NB-IoT at the end of a backlog, after hubs lose power ([trace](slow-starts.md#traced-and-not-fixed)) | Fewer false black holes: 9 → 12 (52c71faa). Longer queues make small orders late (forecast) |
| 0 missed, `insiders` | S: 2, 8, 0, 173 | Invented orders take a UHF station's requests (trace, on a reduced fleet), and a liar holds a command for 10 s (forecast) | Two rankings of invented orders: 9 → 9 (52c71faa). A shorter hold: 12 → 13 (5f2918bf, reverted) |
| 0 missed, `fading-links` | S: 7, 0, 0 | 64 KiB at a faded router gets 61% of its link (trace, on a reduced fleet) | One pusher: 7 → 4 on seed 1 at full size. With 40 routers and a body that is published into the fade, six seeds: 3, 0, 1, 0, 1, 2 → 1, 0, 1, 0, 1, 3 (c9001705) |
| `compare-small`: 0.10 | R: 0.12 to 0.16 | The last radio needs 0.10 without any queue or host (busy sources) | Weights for second copies, and six pushers: p99 0.111 → 0.109 to 0.112, simulated (5445105d) |
| `compare-large`: 0.8; `compare-burst`: 0.9 | R: 0.94 to 1.08; 0.99 to 1.18 | A radio's floor is 0.70, and the last one has lost a whole request (busy sources) | More pushed pieces: the median 0.01 to 0.02 later. A margin of 20 pieces: no gain, for 10% more bytes. Both simulated (5445105d) |
| Slowest handout: 5; 10 | R: met by the bridges and `QueueApplied`. A loop of `Next` and `Acknowledge`: 9.0; 64 | That loop waits for two consecutive syncs for each order, and the second workload has 2.03 in all ([shared syncs](shared-syncs.md)) | [Three variants](#the-acknowledging-loop). The safe one takes 8.9; 33. None meets the second target (c9001705) |
| A hub's CPU, ms: 8; 150 | R: 19 to 25; 258 to 309 | Packets: `sendmmsg` alone takes 4.5 and 115 on loopback (busy sources) | Constant work for each event: 21 → 20 to 24 ([hub](hub-cpu.md#one-order-at-a-real-hub-no-gain)). Fewer requests and acknowledgements: 64 KiB 500 → 300, and small orders unchanged |

## Rows that lack evidence

- **Small orders on 4G in `basin-flood`** lack the cause of the hold, and an attempt at it.
- **`insiders`, seed 32,** misses 172 bodies on NB-IoT. They were not traced; the row's cause is that of a few misses on UHF. Neither were the fresh seeds of `slow-burst`, or the restarted public peers of `basin-plan`.
- **Both rows of LTE-M** have an attempt that helped, not one that failed. Four pushers and spare pieces cost metered bytes, and neither ran at full size, so it is unknown whether they meet the targets.

`basin-drill` is not among the targets, and misses too: see [its causes](slow-starts.md).

## The hold on 4G

The guess was the wait of up to 1 s for a clock, which follows the failure of all earlier links. These fleets have the orders of `basin-flood`, mostly without the larger bodies, and only its wired and 4G peers.

| 4G peers behind NAT | relays that lose power | their probes | longest time from the log to the consumer | last small order |
|---|---|---|---|---|
| 2,000 | 10% | none | 0.02 | 0.48 |
| 4,400 | 10% | 2, answered in 0.11 | not logged | 0.80, of which 0.01 after the log |
| 800 | 50% | 1, answered in 0.09 | 0.07 | 7.1, of which 0.01 after the log |

No order was held in the 257,599 logged deliveries, so the guess is neither confirmed nor refuted. The fleet of 4,400 misses the target without a hold:
nine of its last ten behind symmetric NAT had asked a faulty source, and requests and retries took 58% of their time. The switch `XNW`, with which only commands wait for a probe, had nothing to act on.
The next full-size timeline should keep the trait `held: REASON` of its last ten.

## 64 KiB on LTE-M

The last of 400 peers was traced on three seeds, in which they took 3.7, 4.2 and 4.2 s. Each got its first piece after 0.5 to 1.0 s, and used 70 to 109% of its downlink in each quarter of a second from 0.75 to 2.5 s.
They had all but one or two of the 64 pieces after 2.8, 2.8 and 3.3 s. The rest took 0.9 to 1.4 s on an idle link, in two to six requests for one or two pieces. A metered peer requests no spare pieces for a lost request.

| six seeds | last peer | kB received by each, with the other orders |
|---|---|---|
| the release | 3.74, 4.23, 4.20, 3.73, 3.74, 3.43 | 278, 143, 167, 157, 198, 167 |
| the spare pieces of an unmetered peer (`XSM`) | 3.47, 3.13, 3.66, 3.24, 3.19, 3.18 | 304, 166, 194, 182, 236, 190 |

It gains on every seed. It stayed out because it came after the last full-size runs, and every metered peer pays for the gain of the last one. A margin only after a failed request was not tried.

## The acknowledging loop

Real daemons, `BenchmarkSlowFlash -consumer go-serial`, three runs each, side by side on a loaded machine.

| slowest handout | 50 commands a minute: 5 | 1,000 setpoints: 10 | cost |
|---|---|---|---|
| the release | 9.0, 9.0, 8.6 | 64, 64, 64 | |
| an acknowledgement also writes the cursors of the next setpoints (`XAR`) | 8.6, 8.9, 8.7 | 33, 33, 32 | After a crash, up to 64 setpoints are marked as attempt 2 |
| and those of commands (`XAC`) | 1.8, 1.8, 1.8 | 32, 33, 32 | After a crash, commands that never ran are reported instead of run |
| `Acknowledge` returns before its sync (`XAE`) | 1.4, 1.4, 1.4 | 63, 63, 63 | A crash loses a confirmed result. The handout's sync still follows the acknowledgement's |

A durable acknowledgement takes one sync, so 1,000 in sequence take at least 30 s. Giving that up is what `QueueApplied` does. The costs follow from the code; no crash was run.
