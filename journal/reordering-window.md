# The reordering window of a command

## Problem

The promise check's ordinary load gave 6.9 to 8.1 `overtaken` in 1,000 targeted deliveries, against 1.7 at 0a6a2e76 and a goal of 1.5.
All figures here are from real processes: 20 peers, 20% loss, 10 to 50 ms of delay each way, on a busy machine.

Two runs were traced. In 56 of their 57 cases, the two orders were first logged within 0.1 s of each other, and nearly always within 15 ms. That load publishes such a pair every 12 s.
Neither desk knows the other order, and each relay passes on whichever it gets first, so nobody can name the lower one. A small lower order reached the log 10 to 110 ms after the handout.
Shared syncs had shortened the time from a header to its handout, which had absorbed that gap. This last step is inferred: 0a6a2e76 was not run again.

The goal was set for another load, in which the second desk follows within 3 s. `-loads staggered` now has that timing, but no slow links and no faults at a desk.

## Options

| Option | Result |
|---|---|
| The signed predecessor | Cannot help: the author did not know the lower order |
| A wait that counts from the publication | Not built. The two orders race to the last hop, so distant stations would be unprotected |
| The entry peer holds the command | Not built. It costs as much, and overlaps with no sync or body |
| **The actuator waits two round trips from the command's header, at most 250 ms** | Chosen. It is the existing wait for a lower order, so relaying, the log and setpoints are unaffected |

| Load | Window | Seeds | Deliveries | `overtaken` in 1,000 | Small command, from the first log entry to a handout: median / 90%, s |
|---|---|---|---:|---|---|
| Ordinary | no | 71, 72 | 9,396 | 5.9, 6.3 | 0.07 / 0.36 |
| Ordinary | yes | 71 to 73 | 18,417 | 0.7, 0, 0 | 0.17 / 0.34 |
| Ordinary | yes | 202 | 6,222 | 3.2 | 0.18 / 0.34 |
| Ordinary | yes, also for short lifetimes | 201 to 203 | 18,383 | 0 to 1.0; 0.3 in all | |
| Staggered | no | 101 to 103 | 18,607 | 0, 0, 0.2 | |
| Staggered, 32 peers | yes, also for short lifetimes | 301, 302 | 17,498 | 0, 0 | |
| Harsh: wrong drafting clocks, faults at a desk | yes | 202 | 9,037 | 8.1, not traced | |

Seed 202's cases were two commands with a lifetime of 10 s, which never waited for a lower order. Such a command now waits for a tenth of what remains.

The staggered load met the goal without it. The window costs a command 0.1 s on these links, and nothing where its body or its sync takes longer.
Other lengths were not tried. An order that is published later than the window, or across a partition, is still overtaken and reported.
