# J25: a restarted station counts none of the orders that its isolated gateway has evicted

**Found by** an independent tester (a model) of the storage fixes.

**How it shows.** A gateway with a full disk has evicted 88 of 280 orders, and loses its uplink. A station behind it shows `unavailable_count` 7, and after a restart 0. The count is a lower bound, so 0 is not false, but it hides why the station waits.

**It is not `synchronized`.** That held in the tester's runs, and in three simulations with three starts each. After the restart, only the lack of a current checkpoint ensures it: the comparison with the gateway finds no difference.

**Cause.** By reading, the station's first comparison makes the gateway fetch the evicted orders again. Its digests and listings omit an order while it is fetched, which lasts as long as the outage.
The station remembers the earlier listings only in memory.

**Fix.** When a link opens, the gateway names up to 16 of those orders in a message of their own. The station treats them like orders that are listed as pruned. How the gateway relays is unchanged.

**Not chosen.** Listing the order as pruned again after a timeout would end the fetch, so something would have to restart it when the uplink returns.

**Test.** `TestRestartedStationCountsTheOrdersThatItsIsolatedGatewayHasEvicted`.

**Cost.** One message kind, which older peers ignore. The count stays a lower bound.
