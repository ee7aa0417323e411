# The targets for speed that are still missed

Each row has the measured cause of a miss, and an attempt that failed. S is simulated and R is real. Times are seconds to the last peer of the worst order.
The figures precede [the changes for slow stations](slow-starts.md) unless they say otherwise; [the manual](../docs/performance.md) has the current ones. Attempts ran on reduced fleets.
Commits 52c71faa, 5445105d, fec57f45, 4917840c, a394b3a0 and f8028684 hold their switches.

| target | measured | cause | failed attempt |
|---|---|---|---|
| `basin-plan`, own small, 4G: 0.6 | S: 5.1. Since 9ef610be, 0.41 to 0.56 on a fleet of 400 | [A command's wait for a clock](slow-starts.md#a-commands-wait-for-a-clock), which is fixed. A command also waits 0.25 for [lower orders](reordering-window.md) | None failed. If the full size misses, that needs a new trace |
| the same, NB-IoT and UHF: 10 | S: 13.2 and 15.8 | A clump of own orders fills the modem, a push is lost, and each further attempt takes 3 to 5 s ([own orders](own-orders.md#what-remains)) | A tenth of the queue for other orders instead of 0.3: UHF 17.8 → 15.9, within the spread. A limit on the queue: 13.3, and 11.5 without it (f8028684) |
| `basin-flood`, small, 4G: 0.6 | S: 1.2 | Of the last ten behind NAT, 32 to 69% is `held`. The typical order waits 23% for its hub's uplink ([timeline](where-the-time-goes.md#after-the-work-on-starts-busy-sources-and-queues)). **What holds them was not traced**: 1,454 peers did not reproduce it (0.35), and the scenario has no commands. The limit of 1 s on the wait for a clock would fit | Four other sequences of the hub's packets: p99 0.158 → 0.147, and weak 4G later ([busy sources](busy-sources.md#small-orders-no-gain), 5445105d). **None addressed the hold**, unless 9ef610be does |
| the same, LTE-M: 1.5 | S: 2.5 | Nine of the last ten had asked a faulty source; 77% of their time is requests and retries (timeline) | Four pushers instead of two, 400 LTE-M peers, three seeds: 1.15, 1.89, 1.21 → 1.07, 1.40, 1.03, for 14 to 18% more metered bytes (52c71faa). It was not kept for that cost, and not run at full size |
| the same, NB-IoT and UHF: 15; 18 | S: 20; 22 | A lost push crosses the queue of bodies twice; 57 to 59% is `retry` (timeline) | A constant queue of 0.65 s: NB-IoT 15.5 → 12.4, but 25 → 92 missed bodies ([forecast](queue-forecast.md), fec57f45). Eight [other limits](queue-limit.md) made the same trade (4917840c, a394b3a0) |
| `basin-flood`, 64 KiB, 4G: 2 | S: 2.3 | The public uplinks are full for the first 1.5 s, and symmetric NAT reaches no others (busy sources) | Windows for each source: the last of a reduced fleet 1.97, 1.85 → 1.85, 1.86. Requests of 6 or 16 pieces and a smaller margin were no faster (5445105d) |
| the same, LTE-M: 4.5 | S: 4.7 | One copy takes 2.0. Of the last ten, 42% is `pieces` and 19% `last_pieces` (timeline); no single peer was traced | Those windows: 4.27, 3.93 → 3.75, 4.05. Four pushers: 3.98, 3.35, 3.69 → 3.59, 3.49, 3.55. Both are within the spread |
| 0 missed, `basin-plan` | S: 7, 2, 76 | Bodies on UHF in a clump of own orders; pieces get 51% of the link ([trace](slow-starts.md#own-bodies-in-basin-plan)) | Comparisons that yield halved the misses, 40 → 19 (cd51c117). No escape to witnesses added nothing (52c71faa) |
| 0 missed, `slow-burst` | S: 0, 35, 0, 0 | 16 KiB on NB-IoT at the end of a backlog, after hubs lose power ([trace](slow-starts.md#traced-and-not-fixed)) | Fewer false black holes: 9 → 12 (52c71faa). Longer queues make small orders late (forecast) |
| 0 missed, `insiders` | S: 1, 27, 0 | Invented orders take a UHF station's requests (trace, on a reduced fleet), and a liar holds a command for 10 s (forecast) | Two rankings of invented orders: 9 → 9 (52c71faa). A shorter hold: 12 → 13 (5f2918bf, reverted) |
| 0 missed, `fading-links` | S: 8, 0, 0 | 64 KiB at a faded router gets 61% of its link (trace, on a reduced fleet) | One pusher: risk 5.1 → 4.9 (52c71faa). That fleet had no miss, so this is weak evidence |
| `compare-small`: 0.10 | R: 0.12 to 0.16 | The last radio needs 0.10 without any queue or host (busy sources) | Weights for second copies, and six pushers: p99 0.111 → 0.109 to 0.112, simulated (5445105d) |
| `compare-large`: 0.8; `compare-burst`: 0.9 | R: 0.94 to 1.08; 0.99 to 1.18 | A radio's floor is 0.70, and the last one has lost a whole request (busy sources) | More pushed pieces: the median 0.01 to 0.02 later. A margin of 20 pieces: no gain, for 10% more bytes. Both simulated (5445105d) |
| Slowest handout: 5; 10 | R: met by the bridges and `QueueApplied`. A loop of `Next` and `Acknowledge`: 8.6; 66 | That loop waits for two syncs for each order ([shared syncs](shared-syncs.md)) | **None for that loop.** An `Acknowledge` that returns before its sync was rejected unbuilt, since a crash would repeat an order |
| A hub's CPU, ms: 8; 150 | R: 19 to 25; 258 to 309 | Packets: `sendmmsg` alone takes 4.5 and 115 on loopback (busy sources) | Constant work for each event: 21 → 20 to 24 ([hub](hub-cpu.md#one-order-at-a-real-hub-no-gain)). Fewer requests and acknowledgements: 64 KiB 500 → 300, and small orders unchanged |

**Two rows lack something.** Small orders on 4G in `basin-flood` lack the cause of the hold, and an attempt at it. The acknowledging loop lacks an attempt.
Three are weak. The attempt for `fading-links` ran on a fleet without a miss. Four pushers helped small orders on LTE-M, and were rejected for their bytes. The 64 KiB on LTE-M have only the shares of the timeline.

`basin-drill` is not among the targets, and misses too: see [its causes](slow-starts.md).
