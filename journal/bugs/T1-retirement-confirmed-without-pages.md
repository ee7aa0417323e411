# T1: a retirement was confirmed without its pages

**Found by.** An independent tester (a model) of trust and ceremonies.

**Symptom.** The publisher stopped after the confirmation, and no restarted station could link. No peer reported a problem.

**Cause.** `HoldsRecord` checked only the seal.

**Fix.** It checks every set of the rotation. Served pages count as progress of the confirmation. Pages that no neighbor supplies for 2
minutes raise `pages_missing`.

**Test.** `TestRetirementIsConfirmedOnlyWithAllItsPages` and `TestPagesThatNoNeighborSuppliesAreReported`.

**Cost.** `publish` waits for the transfer. A leaf does not count as a holder of a list of which it keeps only some pages.
