# H73: a new or wiped gateway omits pruned orders for a device that has never run

**Found by** an independent tester (a model) of the final fixes, on real processes.

**Symptom.** All witnesses of the gateway had pruned the orders. A replacement station ran a republished setpoint that a pruned command had followed. A new station answered `GET /v1/current` with 200 and no order, while its gateway answered 203.

**Cause.** `addInheritedOrders` returned early for `IsNeverRun`. `FindGapUntil` also ignores missing setpoints at a `synchronized` peer, and the gateway's digests omit them.

**Partial fix.** Such a device gets the inherited commands, so it skips and reports the setpoint, as it does behind an intact gateway. `TestWipedGatewayListsAPrunedCommandForANewStation` shows that.

**Cost.** A command that a hostile witness of the gateway invents also causes a reported skip at a new station.

## Why it stays open

Failed attempt: the gateway listed the setpoints too, and `FindGapUntil` ignored `synchronized`. The new station then answered 203 on real processes.
But in a simulation it held a republished predecessor for all 10 minutes observed, as waiting for its finished recovery, since it got no header of the successor.
By reading, one witness that invents a setpoint would also cause 203 until that leaves the retention window. The change was reverted as too uncertain for the time left.

Left to try: pass the successor's header on, and let the gateway's checkpoints name the inherited orders, so that the station is not `synchronized`.

**Test.** `TestWipedGatewayListsAPrunedSetpointForANewStation` is an expected failure.
