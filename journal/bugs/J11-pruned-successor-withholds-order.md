# J11: a pruned successor withholds an order from other groups

**Found by** an independent tester (a model), as a lead from reading the storage fixes. A simulation confirmed it.

**How it showed.** A relay of the group `north` did not get an order for all devices in 2 minutes, because its only neighbor had pruned a successor for `north`.

**Cause.** A peer takes an order only once each named successor is proved, and a pruned order has no signatures left. That protects the relay's own consumers, but stops its relaying too.

**Test.** `TestPrunedSuccessorForARelaysGroupWithholdsNothingFromOtherGroups` is an expected failure.

## Why it stays open

Failed attempt: pruning kept such a successor for as long as its predecessor was readable. That had no bound and filled disks in plain use
([J21](J21-setpoints-for-other-groups-fill-the-disk.md)), so it was removed. It also could not help if the successor was already gone when the older order arrived. The relay then has only an
unproved claim. If it is true, delivering the order moves the relay's actuator to a superseded state. If it is invented, storing the order under a hold lets one neighbor suppress it.
Keeping every envelope would take more than the smallest cap. An order that had arrived on time would have been pruned before its successor, with the same result for the relay.
