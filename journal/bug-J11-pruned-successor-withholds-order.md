# J11: a pruned successor withholds an order from other groups

**Found by** an independent tester (a model), as a lead from reading the storage fixes. A simulation confirmed it.

**How it showed.** A relay of the group `north` did not get an order for all devices in 2 minutes, because its only neighbor had pruned a successor for `north`.

**Cause.** A peer takes an order only once each named successor is proved, and a pruned order has no signatures left. That protects the relay's own consumers, but stops its relaying too.

**Still open.** No fix was attempted. Omitting the successor would make the relay act on a superseded order. The relay would have to store the order under a durable hold that an unproved claim sets, which a hostile neighbor could abuse, or pruning would have to keep envelopes, which changes the format.

**Test.** `TestPrunedSuccessorForARelaysGroupWithholdsNothingFromOtherGroups`, an expected failure.
