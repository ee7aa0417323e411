# E3: a refused order ran at other stations

**Found by.** An independent tester (a model) of the core.

**Symptom.** An order that was published while its peer saved a rotation was refused there, and executed elsewhere.

**Cause.** It was accepted against the chain in use, and spread at once.

**Fix.** `CheckConfirmed`, added for H1 and T6, already delays the acceptance until the rotation is saved.

**Test.** `TestOrderThatIsPublishedWhileARotationIsSavedSpreadsNowhere`.

**Cost and limits.** A rotation can still arrive between acceptance and write. That is no refusal any more: the API answers 503, and says that other peers may have executed the order.
