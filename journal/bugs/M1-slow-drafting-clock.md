# M1: a slow clock at `rotation create` made peers hold genuine orders

**Found by.** An independent tester (a model) of the trust fixes.

**Symptom.** A setpoint of 31 days ago was held as unsealed everywhere.

**Cause.** The draft sealed the peer's window. Peers limit the end of a seal to the rotation's time plus an hour (S1), so they inferred an earlier start (W1).

**Fix.** `rotation create` refuses that clock. Raising the rotation's time instead was rejected, since an undiscounted postdated order would then date the rotation.

Peers also read existing rotations differently. If a seal ends over an hour after its rotation's time, and begins inside the window of that end, either the clock was slow or the newest order was postdated.
The orders between the two possible starts are then judged by their arrival, like backdated ones.

**Test.** `TestDraftTimeIsRefusedIfPeersWouldInferAnEarlierSeal`, and `TestRotationOfASlowClockHoldsNoGenuineOrder`, which fails without the second part.

**Cost.** For such a seal, an arrival counts as late only after the newest sealed issue time, once that has passed.
