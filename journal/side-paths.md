# The rules of a link on every path

## Problem

A link names an order's successors, renews those names until the message leaves, and lets no order overtake a revocation. A cell's block and a tunnel's TCP segment cannot be renewed, and a broadcast has no barrier.
Testers showed wrong actions on both paths. `paths_test.go` in `internal/protocol/peer` now runs each rule over a link, a tunnel and a cell. Couriers use the local API, and are not in that table.

## Outdated blocks

Simulated: `radio-cells` at `--scale 0.4`, the 80 stations at 9.6 kbit/s, 8,640 deliveries for each seed. Its subjects are skewed, so many blocks of the burst become outdated.

| Option | Seeds | Missed deadlines | Last delivery, s |
|---|---|---|---|
| 29166018, which runs superseded orders | 1 to 11 | 0 | 15 to 24 |
| Demote an outdated block to the backlog class, which also tells the station to wait | 1 to 3 | 10 to 52 for each seed | 43 to 117 |
| Keep its priority, mark its shards, and build the successor's block at once | 1 to 11 | 0 in six seeds, up to 554 | 19 to 78 |
| Only reserve the number of that block | 2, 4, 5, 7 to 11 | 0 in five seeds, up to 30 | 18 to 38 |
| **The same, with a notice that releases the other orders** | 1 to 11 | 0 in ten seeds, and 9 in seed 4 | 15 to 36 |

At full size and seed 1, the chosen option misses nothing, and its last delivery takes 22 s. The 9 misses were not traced.

Demotion needed no new format, and passed every test and script. Only the simulator showed that live traffic starves the other orders of such a block.
Building the successor's block early made blocks short, and their redundancy saturated the channel.
Not built: a question from each station costs air time for each, and a new block under the old number would void the shards that stations hold.

Two later attempts to win back that tail failed. They ran the burst alone in two narrow cells, 4,000 deliveries for each seed.

| Option | Seeds | Missed | Mean of the last delivery, s |
|---|---|---|---|
| Unchanged | 1 to 48; 49 to 96 | 19; 7 | 20.5; 20.7 |
| No outdated shards, which is unsafe | 1 to 48 | 0 | 16.6 |
| Two copies of each notice | 1 to 48 | 128 | 21.8 |
| A shard excludes up to two of the newest blocks from the wait, if they hold no successor | 1 to 48; 49 to 96 | 1; 7 | 19.7; 20.6 |

The burst takes 90% of the channel, so a second notice costs more than it saves. The gain of the last option is within the spread.

The frame has no flag that an older station would ignore. It does accept a varint with a redundant byte, and a beacon with an unknown message.

## Revocations

A pause until all stations have acknowledged the head would let one fade stop the cell. A head in each block would be refused by older stations.
The key is a barrier for each station alone, and needs no new format.

## Tunnels

Dropping a delayed packet would need no new message, but at 20% loss TCP delays many, and each would be sent again behind the same queue. That was not measured.
The receiver instead asks for the names again, and only its actuators wait. Simulated: `udp-blocked` at `--scale 0.1`, the stations without UDP, seeds 1 to 3.

| Group | Small orders at 29166018: p99 / last, s | Now | Large orders at 29166018: last, s | Now |
|---|---|---|---|---|
| `plant` | 0.19 to 0.23 / 0.25 to 0.29 | 0.20 to 0.28 / 0.7 to 3.6 | 1.7 to 2.8 | 1.6 to 3.6 |
| `firewalled_4g` | 0.33 to 0.40 / 0.46 to 0.65 | 0.79 to 0.93 / 1.9 to 4.1 | 2.1 to 4.0 | 3.8 to 5.7 |

The medians of small orders moved by 0.02 s at most, and none of these stations missed a deadline.

## Batches

The first guess was that relays must pass on the names that they lack, which would let one liar discredit honest relays. Each row of a batch already has a signed predecessor.

| Option, on the virtual network at 20% loss | Commands of 200 that ran at 300 kbit/s and more | At 25 kbit/s |
|---|---|---|
| Wait up to 10 s for the signed predecessor | 200 | 72 to 137 |
| Restart that wait at each arrival below the gap | 200 | 108 to 200 |
| **Also at each arrival that was issued within 5 s** | 200 | 200, and 500 of 500 |

The second failed because the scheduler took 33 s for the lowest gap while it fetched higher rows. On real daemons, none of 12,000 commands was overtaken, against 24% before.
