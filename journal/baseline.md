# The baseline design and its scores

The tag `baseline` is commit `1dff13b28ce2c23bbce28ba1787bfdc569ac9dea`. It is the first whole system: whole orders pushed
down a spanning tree, announcements on the other links that repair the tree (Plumtree), and digests that repair the rest.
Its links, overlay and reconciliation are first versions of today's. The same commit has the simulator and the hostile peers.

On real processes it passed `quorumcast demo --peers 200 --loss 20`.

## Scores

Simulated at that commit with `quorumcast-lab simulate scenarios/NAME.json --json`, on each scenario's own seed. No run had a violation.
Times are for the last peer of the worst order. Where an order was never delivered, the time is the end of the run.

| scenario | missed | small | large | catch-up | sent by each peer |
|---|---|---|---|---|---|
| `basin-flood` at a tenth | 18,673 | 209.4 s (`uhf`) | 515.5 s (`nb_iot`) | 6.1 s (`router_4g`) | 14,498 kB |
| `catch-up-max` | 0 | 0.2 s (`wired`) |  | 57.0 s (`back`) | 59,781 kB |
| `catch-up-mixed` | 0 | 9.9 s (`back_weak_4g`) |  | 234.6 s (`back_weak_4g`) | 2,800 kB |
| `compare-burst` | 810 |  | 95.2 s (`radio`) |  | 25,754 kB |
| `compare-large` | 0 |  | 9.6 s (`radio`) |  | 3,408 kB |
| `compare-mixed` | 0 | 3.5 s (`radio`) | 10.6 s (`radio`) |  | 2,103 kB |
| `compare-small` | 0 | 0.8 s (`radio`) |  |  | 50 kB |
| `eclipse` | 1,192 | 199.0 s (`router_4g`) |  | 151.0 s (`district`) | 300 kB |
| `forged-flood` | 0 | 3.2 s (`joining`) | 23.8 s (`cellular_4g`) | 16.2 s (`joining`) | 1,593 kB |
| `idle` | 0 | 18.9 s (`nb_iot`) |  |  | 108 kB |
| `max-burst` at a tenth | 2,026 |  | 87.2 s (`radio`) |  | 29,679 kB |
| `partition-churn` | 18 | 137.3 s (`south`) | 14.3 s (`center`) | 43.1 s (`south`) | 331 kB |
| `regional-rejoin` | 11,458 | 96.8 s (`uhf`) |  | 18.7 s (`region_lte_m`) | 6,625 kB |
| `smoke` | 0 | 3.0 s (`east`) | 1.7 s (`east`) | 3.1 s (`east`) | 716 kB |

Two scenarios ran with `--scale 0.1`. At full size the baseline's duplicates made the simulator too slow and too large: after 11 minutes
on 8 cores, `basin-flood` had reached 38 s of 480 s at 27 GiB, and `max-burst` 24 s of 100 s. Both runs were stopped.

## What the scores showed

- **The tree never settles.** Every request makes a link eager, and with 20% loss a body is always later than the graft timeout. In
  `compare-large`, a 4G peer received 6.6 times what it delivered and a hub 24 times.
- **Each hop waits for its last retransmission.** A 64 KiB order took 4.7 s among the 20 Mbit/s peers alone.
- **Slow links collapse.** Duplicates fill a 9.6 kbit/s downlink even with small orders only: 8,686 misses in `regional-rejoin`.
- **`eclipse` isolated 43 peers**, and `partition-churn` stranded a few. The overlay entries describe those fixes.

[body-transfer.md](body-transfer.md), [envelope-push.md](envelope-push.md) and [slow-downlinks.md](slow-downlinks.md) describe what replaced the tree.

A device enrolled at this commit without link flags has rates of zero, and its daemon panics. Give the rates when measuring it.
