# Y35: orders published in a site stay at its slow gateway

**Found by.** An independent tester (a model) of the link and transfer fixes, on real processes. It is the outbound direction of [Y25](Y25-site-behind-slow-gateway.md), and f9d45ab has it too.

**Symptom.** A station published 5 to 70 small orders, 50 a minute. The NB-IoT gateway had each within 10 s, and the wired fleet was late in 6 of 6 runs. Of 70 orders, 67 were missing 70 s after the last.
At 242c3a4, 1 of 70 was missing in a single run, so the fix of Y25 may have made it worse.

**Cause.** That of [Y32](Y32-first-order-after-partition.md): the stations had offered the order, so the gateway offered it to no unsubscribed relay. Two more causes showed after that fix:

- In a site of 14 stations, the gateway replaced its last neighbor outside, which had offered nothing during the burst. Only its standby links led out, and no order of 70 took them (real processes).
- While the gateway's uplink was full, the relays gave up an offered order, and nothing offered it again (1 of 24 simulated bursts on UHF).

**Fix.** That of Y32. A leaf also offers an order on its standby links if no witness has named it, and a peer that gives up an offer reconciles with its sender if either is a leaf.
A gateway with one source had given up an order in the same way.

**Tests.** `TestBurstsCrossASlowGatewayInBothDirections`, `TestOrderFromASiteCrossesAStandbyLink`, `TestRelayFetchesAnAbandonedOrderFromItsGateway` and `TestGatewayFetchesAnAbandonedOrderFromItsOnlySource`; each fails without its part of the fix.
On real processes, 70 orders took at most 13.8 s out of a site behind NB-IoT, and 8.4 s behind UHF (one run each). [Y41](Y41-burst-through-uhf-gateway-is-late.md) remains.

**Cost.** An offer to two witnesses when their notices are lost or late, and a digest for each abandoned offer, at most one in 2 s on a link.

**Review of the changed tests,** by an independent reviewer (a model). The new burst test is stricter, since it times each order from its publication to every relay. It lost the gateway with three relays and only two earlier orders.
That case passes the stricter check, and is restored as `TestBurstFromASiteWithFewEarlierOrdersCrossesItsGateway`.
