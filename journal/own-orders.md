# Own orders first

All figures are simulated at 20% loss. Times are in seconds, and "last" is the mean over three seeds of the slowest delivery.

## The problem

Most real orders concern one station or zone. `basin-plan` publishes 600 of them in two minutes, which is 2.3 times what a UHF link carries in envelopes alone.
A station fetched them by age, so its own waited behind all others. The offers of ten neighbors took a further half of that link.

The fleet here is `basin-plan` cut to 150 peers, with 24 zones. A station's share of the orders is about 4%, against 2.3% at full size.

| own small order, median / last | LTE-M | NB-IoT | UHF | missed |
|---|---|---|---|---|
| before | 0.27 / 1.04 | 31 / 277 | 243 / 490 | 2,322 |
| marks, two classes, limits on pushes and offers, spare pushers | 0.25 / 0.57 | 2.7 / 9.1 | 2.8 / 16.2 | 31 |

## The design

- **A mark says "other".** Its absence from a peer that claims support says "own", so a network without targets sends the same bytes as before.
- **Both classes share the queues of the missing set,** and the class is the first key of the rank. The scheduler runs over the own part, and then over the rest with the credit that is left.
- **Relays model a leaf's backlog themselves.** A subscription that the leaf changes would take a round trip through the very queue that it is meant to shorten.
- **A deep backlog is left to reconciliation.** It costs 39 bytes for each order once, and offers cost 13 for each neighbor.
- **Lies.** Any "own" wins, so a false "other" does nothing. A false "own" gains one allowance of four envelopes, and then that neighbor's marks count as absent.

## Steps

The fleet here has 86 peers, 32 of them on UHF, and a station's share is about 4%. Each row adds to the last row that was kept. A difference of 3 s in "last" is within the spread between seeds.

| step | NB-IoT p99 / last | UHF median / p99 / last | missed in 3 seeds | kept |
|---|---|---|---|---|
| the design above, with 4 pushers | 8.5 / 10.6 | 2.8 / 12.1 / 20.8 | 16 | yes |
| other orders build 0.3 of the queue, pause for own ones, and a backlog of own bodies ends the spare pushes | 7.9 / 8.9 | 2.4 / 12.8 / 17.8 | 9 | yes |
| 0.1 of the queue instead | 7.6 / 13.8 | 2.2 / 11.4 / 15.9 | 10 | no: the backlog drains 7% later |
| no request for other orders while the measured queue is longer | 7.4 / 8.8 | 2.1 / 11.1 / 16.3 | 8 | yes |
| only pushers offer above 8 s; bursts of two spare pushes instead of three | 8.2 / 10.9 | 2.0 / 11.3 / 16.0 | 9 | yes: traces showed both overflowing the modem, but the gain is within the spread |
| 3 pushers | 7.6 / 10.1 | 1.8 / 10.2 / 14.0 | 8 | on UHF; NB-IoT has 4 |
| [the queue limit](queue-limit.md) | 7.1 / 9.1 | 1.9 / 10.1 / 13.2 | 8 | yes |
| listings wait for a backlog of own bodies | 6.9 / 9.7 | 1.9 / 10.3 / 13.7 | 4 | yes |
| an unmarked order counts as other during a backlog (6 seeds) | 6.4 / 9.5 | 1.8 / 9.4 / 13.3 | 1 in 6 | yes |
| the first other offer ranks as own (4 seeds) | 7.3 / 10.0 | 1.7 / 8.3 / 13.3 | 0 in 4 | yes |

The bytes received fell by 18% on NB-IoT and 3% on UHF in the first fleet, and rose by 2% on LTE-M.

## Wrong guesses

- Stopping offers at 12 s instead of 30 s changed nothing.
- The share of other orders among the last 32 seemed a safe prior. But own orders come first, so in a backlog they dominate that history. Unmarked orders then ranked as own, and starved own bodies.
- Every other order in a burst seemed to have a long deadline. The first can form a busy period of its own, and one was 15 s late.

## What remains

UHF misses its target of 10 s. In the traces, its slowest deliveries fall into a clump of own orders. Their copies fill the queue of 4 s, a push is dropped or expires, and each further attempt takes 3 to 5 s.
A slow gateway does not know the targets behind it, so their orders are others' to it.
