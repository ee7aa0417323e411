# Evidence about successors after a wait

## Problem

An order's sender names its successors. Testers showed five ways in which those names were absent or outdated when the order ran: a neighbor that lags itself (B3306), a courier (B3111), a supplement (B3113), a relay behind a tunnel (B2802), and a tunnel's buffer in a pause (B3305).

## The rule

An order that was stored or is old when a wait ends needs fresh evidence, and a peer that lacks it does not pass the order on. Every such wait ends after 10 s, which is how long a command waits for a lower order.

| Order | Evidence |
|---|---|
| Stored before a start, the end of an outage, or a late answer of the witnesses | the neighbors' catch-up, and a satisfied checkpoint |
| Issued before that, and fetched by a catch-up | the checkpoint |
| Stored before its adoption | a checkpoint from after the supplement's arrival |
| Delayed in a tunnel | the sender's present names, before it runs or is relayed |

A checkpoint counts if it is from the slot of the start or later, and at most 28 s older than the end of the wait. So the one in the answer to a start usually suffices. A station queries a witness only while it holds an order. The heads of a fence replace the checkpoint.

## Options

| Option | Result |
|---|---|
| Hold every order from before the start until the neighbors' catch-up | B3306 remained, since the pump's only partner lagged too. Three tests failed on a delay of up to 2 s |
| **A checkpoint, and no wait for orders that a neighbor offers as new** | The scripts of all five pass on real processes |
| The checkpoint after a fence or a change of groups too | Two tests failed: it delayed setpoints whose heads the witnesses had just supplied |
| A lagging peer serves nothing | Not built. A cut-off site would not share its orders, and the receiver could not rely on an older neighbor |
| Defer the message that completes a delayed order | Not built. It stalls the window of requests, and the storage's confirmation |
| **Store it, and hold its outgoing messages in the links** | One place covers pushes, responses and forwarded pieces, and each gets a new wrapper |

A wrong guess: the actuators date the time and the confirmation when they first see them. A device without an actuator did so at its first survey, and reported a wait. It now follows each change of the evidence.

At first every change of the chain began the wait for adopted orders, which caused needless queries. Seed 28 of `faults --slow-links` then missed a small order's deadline by 2.1 s: a command waited 23 s for a lower setpoint behind an open fence, after this wait had ended.
The seed passes without those queries, but only because its random sequence differs. Seed 26 now misses one small order after a return, which waited for a lower order until its station stopped.

## Cost

Simulated, seed 1 only, so the differences may be chance. No deadline was missed before or after.

| Scenario | Before | After |
|---|---|---|
| `udp-blocked` at `--scale 0.06`, `firewalled_4g`, small orders: p50 / p99 / last, s | 0.11 / 1.01 / 1.69 | 0.12 / 0.82 / 2.35 |
| The same, `cellular_4g`, large orders | 0.34 / 2.34 / 2.59 | 0.41 / 2.34 / 2.59 |
| `fleet-restart` at 0.01, and `fading-links` at 0.04 | | the same delivery times |

## What remains

- A cancelled order still runs if its successor's header takes over 10 s, as behind a large backlog on a slow link. For a stored order, a [name request](bugs/B3402-successor-behind-backlog-after-pause.md) now bypasses the backlog.
- A silence counts as an outage only if it lasts 30 s and links fail. The chain's comparison can use up that wait.
- A station of a radio cell sends no query, and a base does not hold the broadcast of an order that a tunnel has delayed.
- Pieces that a tunnel has delayed are forwarded until one completes the order. Several listeners can complete it from each other.
- An order that waits for a seal's page gets no wait when that page arrives, since it would delay the orders of every rotation.
