# I8: a backdated order escaped the hold if the clocks answered after the rotation

**Found by.** An independent tester (a model) of the second clock and trust fixes.

**Symptom.** A station that got a rotation from an ordinary neighbor ran a backdated forged order.

**Cause.** `recordBackdatedOrders` needs an agreed time, and ran only once.

**Fix.** The device's own clock decides at once, and that verdict is saved before the rotation. Agreed clocks revise it, and correct the delivery times of earlier runs by the present error of the device's clock.
A clock that is behind the rotation's time dates nothing, so the orders that arrived in the last 30 days of this run are held.
Orders of the ending generation are also held while a verified rotation waits for the end of the comparison. `audit verify` attests an order only by a delivery before the rotation that the device does not call backdated.

**Wrong guess.** The first fix only repeated the check once the clocks agreed. A consumer could take the order before that, and a restart lost the check.

**Test.** `TestBackdatedOrderIsHeldWithoutTheClocksOfWitnesses`, `TestSlowStationHoldsABackdatedOrderWhileTheClocksDisagree`, `TestOrderIsHeldWhileItsRotationIsNotInUse` and
`TestOrderThatPrecedesItsSealIsAttestedOnlyByADeliveryBeforeTheRotation`. All fail without the fix.

**Cost and limits.** A station with a wrong clock and no agreement can hold and report a genuine order of over 30 days ago; after a restart that takes a supplement.
A clock that dated the forged delivery before the rotation, with an error that no witness has shown since, leaves the same log as a genuine delivery. That order is not held.
