# The audit kept damaged order files, ignored their names, and miscounted receipts

**Found by** an independent tester (a model) of the operator's tools, by reading.

**Symptom.** An export left a truncated order file in place. Two swapped files passed verification. A station that an order did not address counted as `stored`.

**Cause.** The export checked only that a file existed, verification never saw the name, and two states shared one list.

**Fix.** The export replaces a file that does not hold its order, and warns. Verification checks the name. Reports have `untargeted`.

**Test.** `TestWrongOrderFilesAreDetectedAndRepaired` and `TestUntargetedStationIsNotCountedAsStored`.

**Cost.** Each export reads and verifies every retained order, not only the new ones.
