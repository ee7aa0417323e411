# Z26: two slow witnesses of three made a station run an expired command

- **Found by** an independent tester (a model) of the fix of [H22](H22-two-clocks-wrong-alike.md), which had made it certain: 6 of 6 runs, against 0 of 8 in the second release.
- **Cause.** All four clocks now vote, and a tie gave `expiry_unknown`, on which a consumer acts.
- **Fix.** In a tie, an order has expired if the device's own clock and another say so, as in the second release.
- **Test.** `TestStationWithARightClockRunsNoExpiredOrderInATie`.
- **Cost.** The tie of H22 is open again.
