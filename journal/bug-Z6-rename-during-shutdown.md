# Z6: a rename during the old bridge's shutdown repeats commands (open)

**Found by** an independent tester (a model), in the second storage and consumer fixes.

**How it showed.** A new name started 1 s after the old bridge got SIGTERM, and ran an acknowledged command with attempt 1.

**Cause.** `isServed` counts a live process, although it will request no further order.

**Open.** No fix was tried. The daemon gets the same requests from a stopping bridge as from a busy one, so a fix needs a new request. Undoing the fix of Q2 would make a new consumer beside any busy one skip its commands, while Z6 needs a rename against the manual.

**Test.** `TestNewNameSkipsCommandsOfBridgeThatIsShuttingDown`, an expected failure.
