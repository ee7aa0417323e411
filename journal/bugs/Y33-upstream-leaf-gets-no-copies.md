# Y33: a 4G site without packet loss does not subscribe to its slow gateway

**Found by.** An independent tester (a model) of the link and transfer fixes, on real processes. It is a remaining case of [Y25](Y25-site-behind-slow-gateway.md), and f9d45ab has it too.

**Symptom.** In the site of Y25 with 4G stations and no loss, the fourth or fifth order was missing after 70 s. With wired stations, all ten met the deadline.

**Cause.** `choosePushers` appends the upstream leaf after the relays, and `updateSubscriptions` divided the planned copies in that order.
A 4G station without loss plans 4 copies for 4 relays, so the leaf got 0, which is no subscription.

**Fix.** Each chosen pusher gets at least one copy. A relay also subscribes to every upstream leaf, not only the best, since it may lie between two gateways.
With the fix of [Y32](Y32-first-order-after-partition.md), a missing subscription costs seconds instead of minutes.

**Test.** `TestSiteWithoutPacketLossSubscribesToItsSlowGateway` demands the latency of a push from the second order on. On real processes, the tester's ten orders took 13 s and then at most 2.5 s.

**Cost.** One more pushed envelope for each order and upstream leaf.

**Review of the changed tests,** by an independent reviewer (a model). The rewrite lost the wired stations without packet loss, and the site that has had no orders. Both pass, and are restored as `TestSiteWithoutEarlierOrdersGetsOrdersThroughItsGateway`.
The split into a test without a downlink limit and one with a longer timeout is justified. `virtualnet` reserves a downlink when a packet is sent, so a packet of the distant gateway delays later ones that would arrive first.
The unsplit test failed on 3 of 30 seeds with NB-IoT, and on none in a copy of `virtualnet` that queues by arrival. Both halves demand delivery at every station, and the deadline from the publication.
