# Z6: a rename during the old bridge's shutdown repeats commands

**Found by** an independent tester (a model), in the second storage and consumer fixes.

**How it showed.** A new name started 1 s after the old bridge got SIGTERM, and ran an acknowledged command with attempt 1.

**Cause.** `isServed` counts a live process, although it will request no further order.

**Fix.** The daemon got the same requests from a stopping bridge as from a busy one. Both bridges now send `DELETE /v1/consumers/NAME/process` at the signal.

**Test.** `TestNewNameSkipsCommandsOfBridgeThatIsShuttingDown`.

**Cost.** One more endpoint. Another program that does not call it counts as connected until it exits.
