# Z6: a rename during the old bridge's shutdown repeats commands

**Found by** an independent tester (a model), in the second storage and consumer fixes.

**How it showed.** A new name started 1 s after the old bridge got SIGTERM, and ran an acknowledged command with attempt 1.

**Cause.** `isServed` counts a live process, although it will request no further order.

**Fix.** The daemon got the same requests from a stopping bridge as from a busy one. Both bridges now send `DELETE /v1/consumers/NAME/process` at the signal.

**Test.** `TestNewNameSkipsCommandsOfBridgeThatIsShuttingDown`.

**Cost.** One more endpoint. Another program that does not call it counts as connected until it exits.

**A second case.** The script of K13 failed again too: a live process that had read all its orders counted as connected. A live process now counts only during an attempt (`TestNewNameSkipsCommandsOfLiveProcessThatHasStoppedReading`). So a name that is created between two requests of another consumer, or while a bridge reconnects to its broker, skips and reports that consumer's commands.
