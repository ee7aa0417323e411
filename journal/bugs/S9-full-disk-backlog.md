# S9: a gateway with a full disk stopped relaying after 12 MiB

**Found by** an independent tester (a model), in the data path.

**How it showed.** The station behind it got no further order, and stayed `synchronized`.

**Cause.** Unwritten orders filled their memory limit, and the gateway kept signing checkpoints of its stale set.

**Fix.** While the disk has failed, the oldest unwritten orders are evicted, except publications. They stay known, and are fetched again after a write succeeds. Orders behind a hung write are failed, so that they can be evicted too. A peer that still cannot take orders issues no checkpoint.

**Test.** `TestGatewayWithFullDiskRelaysMoreThanItsMemoryHoldsAndDeliversEverythingLater`, `TestWitnessThatRefusesNewOrdersKeepsNoStationCurrent`.

**A station that is over 12 MiB behind** got only what the gateway had in memory. A query now shows the gateway which evicted orders a neighbor lacks. Once that neighbor is idle, it fetches 4 MiB of them
again, and keeps them as long as new ones. A link can ask for an order three times. `TestReturningStationGetsEveryOrderFromAGatewayWithFullDisk` shows it.

**Wrong guesses.** The upload quota counted only the orders in memory, so the station then got one order in 5 s. And a digest omits an order while it is fetched, so the station was `synchronized`
with 197 of 200. It now remembers pruned listings across a matching digest, and the last listed order is fetched last.

**Cost.** Evicted orders are downloaded again for each such station. In virtual time on wired links, 450 orders of 64 KiB took 62 s, so a much larger backlog takes over 2 minutes.
