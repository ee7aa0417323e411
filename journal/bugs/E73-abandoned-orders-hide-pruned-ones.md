# E73: abandoned orders that a gateway had pruned kept earlier setpoints from its stations

**Found by** an independent tester (a model) of the core, on real processes.

**Symptom.** A rotation abandoned 20 orders. A new station behind a capped gateway ran none of the 40 earlier setpoints, and never became `synchronized`.

**Cause.** The gateway listed those orders as pruned, and could never fetch them. Without their headers, the station could not refuse them. They filled its list of 16, so it polled about no older order.

**Fix.** A peer does not list a pruned order that the seal omits. Any other order without a source pauses by itself after a minute, and the polls go on with older ones.

**Tests.** `TestAbandonedOrdersThatAGatewayHasPrunedAreNotMissing` and `TestPrunedOrdersWithoutASourceHideNoOlderOnes`.

**Cost.** Each 64 orders without a source delay the older ones by a minute, on each new link. After a supplement, the station finds the omitted orders only with the gateway's next digest.
