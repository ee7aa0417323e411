# G24: a pin or a change of groups applied a superseded setpoint

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The handler got "open", and seconds later the "close" that every neighbor held.

**Cause.** A new order comes with what its source knows of successors. One that `updateView` reopens has no source, and a view changes just when the log is behind.

**Fix.** Such a setpoint waits until the peer has caught up with its neighbors, which needs no witness, or for 90 s. It delays no other order.

**Test.** `TestSetpointThatBecomesCurrentWaitsForCatchUp`.

**Cost.** An isolated station gets the setpoint 90 s late, and possibly before a successor that it lacks.
