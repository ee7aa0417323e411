# A hub's CPU time

[With 20,000 real processes](where-the-time-goes.md#real-processes), the witnesses ran out of CPU time. Several packages derive all their work from their state
in one pass over the links, which is simple and costs nothing with 20 links. A witness has thousands, and hundreds of visits a second, each of which caused several passes.
Likewise, each order of a batch caused passes over every queued frame.

## Options

| option | result |
|---|---|
| Above 1,024 links, merge the passes of 250 ms (branch that ends at d1cdf448, and 4a743a21 for `chain`) | The column "before" below. It delays work, runs only at sizes that no test has, and leaves the passes that messages and timers cause. Removed from `chain` |
| A timer heap for each package | Not built: it reorders the work on links, and so changes every seeded run |
| **Keep the pass, but over a second table of the links that have work** | Chosen. The order stays, and `CheckInvariants` compares the table with the state in tests and simulations |

`link.Table` has a bitmap for that, so a pass over a sparse table reads one word for 64 links.
The reports of six simulated scenarios were byte-identical before and after: `smoke`, and at scales of 0.004 to 0.1
`missed-rotations`, `leaked-old-keys`, `partition-churn`, `basin-flood` and `catch-up-mixed`.

## What each change gains

`go test ./internal/protocol/peer -run '^$' -bench Hub -benchtime 5x` times one real core on a virtual network, without sockets or disks. The machine was shared and overloaded,
so each cell has all three alternating runs, in ms. "Before" is the parent of these changes.

| links, with 200 visits and one order a second | 0a6a2e76 | before | **after** |
|---|---|---|---|
| 300 | 131, 140, 145 | 103, 111, 138 | **101, 126, 126** |
| 3,000 | 592, 597, 664 | 186, 192, 221 | **149, 154, 169** |
| 10,000 | 2,547, 2,604, 2,796 | 446, 522, 682 | **262, 288, 327** |
| a batch of 1,000 orders, with 150 neighbors | 2,969, 3,404, 4,820 | 2,716, 3,457, 8,495 | **1,368, 1,464, 1,467** |

The handshakes take about 100 ms of each second. At 10,000 links, most of the rest is the further links' own packets.
Below, one change is taken out of "after". Steps are those of `Endpoint.GetIterationCount` in the two tests of `hub_test.go`; with all changes, a visit takes 160 and an order under 100.

| without | ms at 3,000 links, or for the batch | steps for a visit with 400 links, or an order |
|---|---|---|
| the active links of `chain` | 258, 295, 332 | 3,647 |
| the active partners of `reconcile` | 216, 216, 239 | 2,054 |
| the early return of `witness.answerWaiters` | 162, 171, 210 | not measured |
| the count of pending frames by order, for `RewrapMessages` | 2,452, 3,048, 3,196 | 1,683 |
| the index of frames by key, for `Cancel` | 1,997, 2,517, 2,747 | 3,292 |

**The first guess was that the benchmark shows every pass.** Its clients ask for nothing, and its witness has long started. So the steps of a simulated
`mass-wipe` and `flood-drill` were counted by their callers, at peers with over 500 links. That found four more:

- While a witness compared heads, or could not confirm its own, its visitors' links stayed active in `chain`.
- `checkpoint` searched all links for subscribers at each timer: 29 million steps in the first minute of a `mass-wipe` of 3,200 devices.
- A full witness searched all links for the oldest visit: 5 million steps in that of a `flood-drill` of 5,000.
- `IsAwaitingAmendments` read all links at each timer after a start.

Two others were found by reading, and not measured: `ComputeBatchDelay` for each batch of packets, and the count of catch-up clients for each request.

## What still grows with the links

- `overlay.sampleLinks` for each query and dial-back, and `hasRoomForVisitor` for a visitor's subscription.
- `transfer.reviewSources`, at most twice a second for visits, and the removal of a closed link from its sorted list.
- `checkpoint.relayProof` at each timer, but only over the subscribers.
- `witness.selectNeighbors` at each link event, while the hub itself seeks holders of a publication.
- A batch of orders with one subject still reads the queues of the links that each order targets.

## One order at a real hub: no gain

Real processes: 330 daemons on one overloaded machine, three of them hubs of 20 Mbit/s with about 320 neighbors, without loss.

| CPU time of a hub, ms | target | before, one run | after, three runs |
|---|---|---|---|
| small order | 8 | 21 | 20, 21, 24 |
| 64 KiB | 150 | 505 | 475, 534, 566 |

`perf` shows no large item in the core. For a small order, 37% is system calls, which on loopback include the delivery to the receiver, and 13% the scheduler: the hub wakes up 400 times.
For 64 KiB, the hub **receives** 2.0 to 2.4 MB, and each leaf sends 20 kB. The three uplinks need 3 s for the fleet, and the leaves probably repeat their requests all that time at their timeout of tens of milliseconds.
With orders 1.5 s apart, handling requests was 23%, sending 16%, garbage collection 10% and the wrappers of pieces 7%. Removing the last two would not reach 400 ms.
The target needs fewer packets: a client must ask less often while its source's uplink is the limit. [That](busy-sources.md) later brought 64 KiB to about 300 ms.
