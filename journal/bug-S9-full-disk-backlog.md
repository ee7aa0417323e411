# S9: a gateway with a full disk stopped relaying after 12 MiB

**Found by** an independent tester (a model), in the data path.

**How it showed.** The station behind it got no further order, and stayed `synchronized`.

**Cause.** Unwritten orders filled their memory limit, and the gateway kept signing checkpoints of its stale set.

**Fix.** While the disk has failed, the oldest unwritten orders are evicted, except publications. They stay known, and are fetched again after a write succeeds. Orders behind a hung write are failed, so that they can be evicted too. A peer that still cannot take orders issues no checkpoint.

**Test.** `TestGatewayWithFullDiskRelaysMoreThanItsMemoryHoldsAndDeliversEverythingLater`, `TestWitnessThatRefusesNewOrdersKeepsNoStationCurrent`.

**Cost.** Evicted orders are downloaded twice. A station that is over 12 MiB behind such a gateway gets them only once its disk works.

**Still open.** That station. A peer without a disk can hold only what fits its memory, and the protocol has no request that a peer passes on for another. `TestReturningStationGetsEveryOrderFromAGatewayWithFullDisk` shows it.
