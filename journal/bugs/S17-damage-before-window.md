# S17: damage before the retention window blocked `current`

**Found by** an independent tester (a model), in the data path.

**How it showed.** One damaged bit in an old setpoint made `current` fail, even after its segment was pruned.

**Cause.** An order that the index lacked was held for a repair that reconciliation never makes, and that `publish` refused as too old.

**Fix.** Pruning ends the hold, and publishing repairs a damaged order of any age. A damaged head from before the window is fetched from a witness.

**A second cause.** Nothing asked for that comparison of heads. The repair came only if the scrub found the damage before the start's digest, and otherwise with the routine comparison, up to 20 hours later.
On a loaded machine, `current` failed for over 100 s in 3 of 8 runs on real processes. Such damage now requests a comparison, and 16 of 16 runs pass.

**Test.** `peer`: `TestHeadFromBeforeTheWindowIsRepairedWheneverItsDamageIsFound`.

**Cost.** One digest for each damaged head, and at most one comparison a minute for repeated damage.
