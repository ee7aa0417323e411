# M45: a wiped or new station behind a capped gateway never gets a setpoint that the witnesses hold

**Found by** an independent tester (a model) of the refetch fixes, on real processes.

**Symptom.** A station lost its disk, and its gateway had pruned a current setpoint. The handler got nothing. Since [Z43](Z43-healthy-without-pruned-orders.md), the station at least reported `orders_unavailable`.

**Cause.** A peer polled its witnesses only about orders that it had pruned itself.

**Fix.** It also polls a witness about the orders that this lists as pruned. An answer lists only four in a range, so each arrival starts another comparison.
One-shot commands are now fetched too: a listing does not mark them, and they would hide the older setpoints. The peer keeps the newest 16 of such claims, since an order may wait for its successor.

**Tests.** `TestNewStationBehindACappedGatewayGetsTheOrdersThatTheGatewayHasPruned` and `TestPollsAboutMissingOrdersWithoutASourcePause`.

**Cost.** For each such station, the gateway downloads every pruned order of the retention window again, a few at a time, whatever its targets.
This first design caused E71 to E74, G74 and G75, and `reconcile/backlog.go` has replaced it.
