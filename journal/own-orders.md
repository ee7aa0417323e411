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
