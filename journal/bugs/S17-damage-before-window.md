# S17: damage before the retention window blocked `current`

**Found by** an independent tester (a model), in the data path.

**How it showed.** One damaged bit in an old setpoint made `current` fail, even after its segment was pruned.

**Cause.** An order that the index lacked was held for a repair that reconciliation never makes, and that `publish` refused as too old.

**Fix.** The hold applies only inside the window, and pruning ends it. `current` shows an older order with `unavailable: damaged`. Publishing repairs a damaged order of any age.

**Test.** `TestDamageBeforeTheWindowDoesNotBlockCurrentAndIsRepairedByPublishing`.

**Cost.** `log_damaged` lasts until that order is published again or pruned.
