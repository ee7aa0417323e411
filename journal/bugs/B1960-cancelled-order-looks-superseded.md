# The page did not say that an order was cancelled

**Found by** an independent tester (a model).

**Symptom.** It read "superseded", still offered its cancellation, and a sheet's cancellation had the sheet's title.

**Cause.** No signed field marks a repeated setpoint.

**Fix.** A tombstone, or a setpoint with the same targets and the very next version, counts as a cancellation. The standing is "ended by a cancellation", since the state `cancelled` means that the order did not run.

**Test.** `TestConsolePageMarksOutrankedAndCancelledOrders`.

**Cost.** Two uninformed drafts 1 ms apart get that label too. A cancellation with other targets or a later version, as for a very old order, leaves "superseded".
