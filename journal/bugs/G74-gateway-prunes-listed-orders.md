# G74: a capped gateway pruned orders that it had listed, and its station's catch-up stalled

**Found by** an independent tester (a model) of the operator's tools, on real processes.

**Symptom.** At 500 kbit/s, a returning station got 22 of 29 setpoints, and no more until a restart. `doctor` could exit with 0.

**Cause.** The gateway ignored requests for the orders that it had pruned since their listing. The station's comparisons counted them as known, and its polls waited for the end of the catch-up.

**Fix.** A peer answers a request for a pruned order with a listing of it. The station adds that to its backlog, and begins to poll. If the witness has no source, the station reports `orders_unavailable`, although it is still behind.

**Tests.** `TestOrdersThatArePrunedAfterTheirListingArrive` and `TestOrderThatEveryPeerHasPrunedAfterItsListingIsReported`.

**Cost.** Up to four such messages a second for each link. Both peers need the upgrade.
