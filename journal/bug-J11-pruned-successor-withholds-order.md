# J11: a pruned successor withholds an order from other groups

**Found by** an independent tester (a model), as a lead from reading the storage fixes. A simulation confirmed it.

**How it showed.** A relay of the group `north` did not get an order for all devices in 2 minutes, because its only neighbor had pruned a successor for `north`.

**Cause.** A peer takes an order only once each named successor is proved, and a pruned order has no signatures left. That protects the relay's own consumers, but stops its relaying too.

**Fix.** Pruning goes by age, so a successor goes before its predecessor only if that one is kept for a consumer, or lies in a later segment. Pruning now keeps such a successor
for as long as the predecessor, unless it addresses all of that order's devices.

**Cost.** Those successors are moved like awaited orders, and can keep a segment above the cap.

**Tests.** `TestDiskCapKeepsTheGroupSuccessorOfAKeptOrder`. `TestPrunedSuccessorForARelaysGroupWithholdsNothingFromOtherGroups` is an expected failure.

## Why it stays open

Failed attempt: the rule above is kept, but cannot help if the successor is already gone when the older order arrives, so that test still fails. The relay then has only an
unproved claim. If it is true, delivering the order moves the relay's actuator to a superseded state. If it is invented, storing the order under a hold lets one neighbor suppress it.
Keeping every envelope would take more than the smallest cap. An order that had arrived on time would have been pruned before its successor, with the same result for the relay.
