# L5: two slow witnesses blocked all publishing

**Found by.** An independent tester (a model) of the clock and witness fixes.

**Symptom.** Every peer refused a current order, also with `clock.trusted`.

**Cause.** The refusal of postdated orders ignored that setting.

**Fix.** A trusted clock admits the order, and the message names both causes. Any peer's own clock cannot suffice: the same readings arise if the workstation and its peer are fast alike.

**Test.** `TestTrustedClockAdmitsAnOrderThatSlowWitnessesCallPostdated`.

**Cost and limits.** Without that setting, a majority of wrong clocks still refuses the order.

The remaining case is a known issue, with the expected failure `TestSlowWitnessesRefuseNoCurrentOrder`.

## Why it stays open

Proof: a peer's clock and an order's issue time agree, and two witnesses are 2 hours behind them. In one history the witnesses are slow. In the other the workstation and its peer are fast alike, as when they are one machine.
The readings are the same. The first demands acceptance, and the second the refusal that S1 needs (`TestPostdatedOrderIsRefusedByMostClocksOnly`, "publisher fast too").
The refusal names both causes and loses nothing, and `clock.trusted` supplies the missing fact.
