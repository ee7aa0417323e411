# A sheet with one corrected row could not be cancelled

**Found by** an independent tester (a model).

**Symptom.** `order cancel` and `propose --cancel` failed, and the other rows stayed in force.

**Cause.** The first superseded order ended the whole draft.

**Fix.** Superseded orders are noted and omitted. The draft fails only if none remains.

**Test.** `TestCancellationOmitsOnlyTheSupersededOrders`.

**Cost.** None.
