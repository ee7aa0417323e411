# B2002: a radio station never got an adopted order

**Found by.** An independent tester (a model) of radio cells and tunnels, on real daemons.

**Symptom.** A supplement was published during a fade. The station never got the order that it adopted, and stayed `synchronized`.

**Cause.** The broadcast overtook the supplement, and the station refused the order. A link repeats its comparison when the chain changes after a refusal, but a station compares only for a reason, and this was none.

**Fix.** A refused broadcast, or a refusal by the scheduler, makes the next change of the chain, the seals or the supplements a reason to compare.

**Test.** `TestCellStationFetchesAnOrderThatASupplementAdopts`, which fails without the fix.

**Cost.** One comparison for each such change, at the stations that have refused an order.
