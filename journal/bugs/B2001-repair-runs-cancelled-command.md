# B2001: a cell's repair ran a cancelled command

**Found by.** An independent tester (a model) of radio cells and tunnels, on real daemons.

**Symptom.** After a fade of 12 s, a radio station ran a cancelled command and a superseded setpoint, about 10 s after its base had stored both successors.

**Cause.** A block names successors once, when it is built. The base repaired the oldest block first, and the station accepted it although later blocks were missing.

**Fix.** The base marks a block as outdated when a successor arrives, numbers the successor's block, and marks the shards of a repair. A station that completes a block from such a shard waits for the later blocks, or for a notice that releases the orders without a successor. Stations of the last release ignore both additions. Stations and links now share `AwaitsSuccessors`.

A related lead was real: a broadcast named three lower orders for the whole cell, so those of other stations displaced a station's own. It now names what a link would name to each holder of the key, up to 64.

**Test.** `TestNoPathRunsACommandThatWasCancelledInAnOutage`, `TestNoPathRunsASetpointThatWasSupersededInAnOutage` and `TestBroadcastNamesTheLowerOrdersOfEachStation` fail without the fix.

**Cost.** A superseded order is stored only after its successor's header, and each repair of an outdated block has one more short packet. Both ends need the fix. [The rules of a link on every path](../side-paths.md) has the measurements.
