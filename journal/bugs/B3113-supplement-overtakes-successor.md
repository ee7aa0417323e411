# B3113: a supplement released an order before its successor arrived

**Found by.** An independent tester (a model), on real processes.

**Symptom.** After an outage of 6 s, 8 to 11 of 12 stations ran an adopted command that had been superseded before its adoption.

**Cause.** A supplement goes before the missed orders, names no successors, and released the stored order at once.

**Fix.** An adopted order that was already on disk waits for a witness's checkpoint from after the supplement's arrival, for at most 10 s. See [Evidence about successors after a wait](../outdated-successors.md).

**Test.** `TestSupplementDoesNotReleaseACancelledCommand`, and `TestAdoptedCommandRunsAfterOneCheckpoint` for the delay.

**Cost.** Up to a slot of 2 s and a few queries at each station that holds such an order.
