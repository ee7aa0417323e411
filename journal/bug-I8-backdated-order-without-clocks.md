# I8: a backdated order escaped the hold if the clocks answered after the rotation

**Found by.** An independent tester (a model) of the second clock and trust fixes.

**Symptom.** A station that got a rotation from an ordinary neighbor ran a backdated forged order.

**Cause.** `recordBackdatedOrders` needs an agreed time, and ran only once.

**Fix.** It runs again when the clocks agree.

**Test.** `TestBackdatedOrderIsHeldIfTheClocksAnswerAfterTheRotation`.

**Cost and limits.** The order is not held until then, so that no genuine order depends on witnesses. A restart in that interval loses the check (K37).
