# E5: a rotation cancelled a confirmed supplement

**Found by.** An independent tester (a model) of the core.

**Symptom.** An order that was adopted between the draft and the publication of a rotation never spread.

**Cause.** `ListStrandedOrders` examined only held orders.

**Fix.** `listOmittedAdoptions`, added for T10, refuses such a rotation.

**Test.** `TestRotationMustCarryOverTheAdoptionOfAnOrderThatThePeerLacks`.

**Cost and limits.** The rotation needs a new supplement, or `--abandon-orders`.
