# B3507: cancelling an unpublished batch dropped a previous setpoint

**Found by.** An independent tester (a model) of batches, bundles and consoles, on real daemons.

**Symptom.** For the rows south, north and a command for both, `order cancel` drafted a tombstone for north. A northern station that was off never got its setpoint in force.

**Cause.** The row for north signs the row for south. `findObstacle` looked for that predecessor only in the peer's log, and took it for a correction that the peer lacks.

**Fix.** The check follows the chain through the cancelled orders, and applies to the first order outside them. Accepting any cancelled predecessor would have let a second row undo a correction that only the first row signs. A published batch had that mistake already.

**Test.** Four new rows of `TestCancellationRepeatsOnlyTheHighestOrderOfEveryTarget`, of which two fail without the fix. Another guards against the simpler fix. The tester's script and its control pass.

**Cost.** If the peer lacks the predecessor of a chain's first row, every row of that chain gets a tombstone, with the reason.
