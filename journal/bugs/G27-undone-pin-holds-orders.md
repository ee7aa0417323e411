# G27: undoing a mistaken pin left the true orders held

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** After a pin to the wrong chain and then to the right one, the current setpoint stayed `held` until a restart.

**Cause.** The first pin removed the orders from the index, and nothing put them back.

**Fix.** The order set keeps the removed entries, and restores those that are no longer abandoned.

**Test.** `TestUndoingAPinHoldsTheOrdersOfThatBranchAgain`, which fails without the fix.

**Cost.** One index entry in memory for each abandoned order.
