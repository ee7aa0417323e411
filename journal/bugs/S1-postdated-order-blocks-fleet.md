# S1: one fast clock made the fleet prune its logs and refuse every order

**Found by** an independent tester (a model) of the data path.

**Symptom.** A workstation that was a year fast drafted an order and attached external signatures. Every peer moved its retention window, pruned the day's payloads and refused each new order.

**Cause.** Only the signing tool compared the issue time with a clock. Peers took the newest issue time for the present: for the window, pruning, expiry, seals and supersession.

**Fix.** `publish` asks the witnesses' clocks and refuses the order (`witness/postdated.go`). A peer that gets it from elsewhere, or finds it in its log, saves a discount
(`orderset/discount.go`), which the window, the consumers' view and the offline tools apply. Digests still cover the order, so all logs converge. A seal that lists it
ends at the rotation's own issue time plus an hour. Pruning never follows an order that is ahead of all known clocks.

**Options rejected.**

- Refusing it on every link would let two slow clocks at one site block all orders.
- Comparing with the present time would let the order supersede its successors again when its date comes. So the verdict refers to its arrival, and is saved.
- Ranking it lowest always would reverse two real orders at a station that catches up while it and its only witness are slow alike. With only two clocks, a caught-up order keeps its signed sequence.
- A discount in each index entry failed `TestYearOfOrdersKeepsMemoryFlat` (124 bytes for each order, limit 120). It is a map now.

**Tests.** `TestPostdatedOrderIsRefusedByMostClocksOnly`, `TestPostdatedOrderMovesNoWindowAndSupersedesNoLaterOrder`, `TestLogWithPostdatedOrderAcceptsCurrentOrdersAgain`.
`TestYearOfOrdersKeepsDiskFlat` expected orders up to a year ahead of the clock to cause pruning; its daemon now has a clock at the end of that year, and the same limits.

**Cost and limits.** Orders of a doubted subject wait up to 10 to 20 s if a witness is silent. Payloads that the whole fleet has pruned do not return. A station that catches up cannot date the order, so
witnesses state their discounts with the time (`TestPostdatedOrderSupersedesItsPredecessorInACatchUp`). With only two clocks it ignores them: both may be slow, and the discount would then reverse two real orders.
It may skip a missed correction instead (`TestCorrectionSupersedesAPostdatedOrderInACatchUpWithTwoClocks`, an expected failure). The API states `discount_ms`, by which coverage and the dashboard rank.
A station that first gets it less than an hour before its date sees no fault in it.
With no witness in reach, the order moves a peer's window until one answers.

The ranking has since been [replaced by two invariants](I2-I3-I4-I5-I6-I7-discount-invariants.md), and witnesses [state their corrections](../postdated-ranking.md), for up to 256 orders.

## Why it stays open

Proof: three pairs of histories look the same to a station, and demand opposite rankings.

1. An order arrives after the postdated one, and was signed before any peer in reach is known to have held that. It is a correction if the postdated order was drafted earlier still, and otherwise a predecessor.
   Nothing records when a machine with a wrong clock drafted it. The station reports `ranking_disputed` if the order came live (`TestLogWithPostdatedOrderAcceptsCurrentOrdersAgain`).
2. One witness states a correction, and the others are silent. It is honest, or it reverts a setpoint. The station reports the dispute, and executes the correction when a second witness answers
   (`TestCorrectionSupersedesAPostdatedOrderInACatchUpWithTwoClocks`).
3. Most clocks put an order 2 hours ahead, and another arrives at its signed time. Either the clocks are right and it is a correction, or they are 2 hours slow and it is a predecessor that is 2 hours late.
   The first is the usual case, so a report would accompany every correction. The station reports `ranking_disputed` only if its own clock had reached the first order's issue time at its arrival
   (`TestReversalThatTheOwnClockContradictsIsDisputed`), until a further order of the subject. After a restart that lasts only until most clocks reach that time, since the order may then be an ordinary one of a catch-up.
   If its own clock is slow too, it has no evidence, and stays silent.
