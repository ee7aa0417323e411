# V23: a station was synchronized once it had the pruned orders that were listed

**Found by** listing the [table limits](../table-limits.md).

**How it showed.** A neighbor had pruned 5 orders and listed 4. When the station got those 4 elsewhere, it reported no unavailable order until its next comparison.

**Cause.** An answer lists 4 pruned orders for each range, and a peer remembers 16 for each partner. Nothing recorded that there were more.

**Fix.** After a comparison with at least 4 of them, a partner counts as claiming orders for as long as its digest counts more than the station holds.

**Test.** `TestPrunedOrdersBeyondThoseListedStayUnavailable`.
