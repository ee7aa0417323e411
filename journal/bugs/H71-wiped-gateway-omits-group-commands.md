# H71: a wiped gateway omits the pruned commands that do not target it

**Found by** an independent tester (a model) of the final fixes, on real processes.

**Symptom.** As in J82, but the setpoint "open" and the command "close" targeted the station's group. The station ran open, close, open, and reported nothing.

**Cause.** `addInheritedOrders` copies the gateway's own snapshot, which its witnesses have filtered by the gateway's targets.

## Why it stays open

Failed attempt: `fillListing` listed each pruned command, whatever its targets. The test of this bug then passed.
But a listed order has no targets, so in a simulation a wiped station outside the group assessed its own setpoint of that subject as followed by a missing command, which skips it.
That needs only one lost disk and one capped witness, so the change was reverted.

Left to try: a request flag with which a gateway gets the pruned commands of all targets, each with its targets, and filters them for each station. That changes the listing and the saved snapshot.

**Test.** `TestWipedGatewayListsAPrunedCommandOfItsStationsGroup` is an expected failure.
