# M1: a slow clock at `rotation create` made peers hold genuine orders

**Found by.** An independent tester (a model) of the trust fixes.

**Symptom.** A setpoint of 31 days ago was held as unsealed everywhere.

**Cause.** The draft sealed the peer's window. Peers limit the end of a seal to the rotation's time plus an hour (S1), so they inferred an earlier start (W1).

**Fix.** `rotation create` refuses that clock. Raising the rotation's time instead was rejected, since an undiscounted postdated order would then date the rotation.

**Test.** `TestDraftTimeIsRefusedIfPeersWouldInferAnEarlierSeal`.

**Cost and limits.** The orders that an existing rotation of this kind omits need a supplement.

The remaining case is a known issue, with the expected failure `TestRotationOfASlowClockHoldsNoGenuineOrder`.
