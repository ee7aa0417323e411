# The inbox showed an outranked proposal as a success

**Found by** an independent tester (a model).

**Symptom.** It read "10 → 20" with a green "published".

**Cause.** Only the dialog had the proposal's detail.

**Fix.** The row shows it, with an amber state.

**Test.** `TestConsolePageMarksOutrankedAndCancelledOrders`.

**Cost.** None.
