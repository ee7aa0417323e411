# Q29: a station behind a capped gateway skips a pruned setpoint that the witnesses hold

**Found by** an independent tester (a model) of the consumer fixes. The endless wait that it reported is fixed as [J24](bug-J24-pruned-setpoint-blocks-current.md). This is the remainder.

**How it shows.** A station and its only neighbor have both pruned a current setpoint, and a consumer starts to need it. The station reports the skip after a minute, although an uncapped witness beyond the gateway has the order.

**Cause.** A peer fetches a pruned order again only for its own readers. For a neighbor, it does so only with orders that a failed disk has evicted (`reconcile/refetch.go`).

**Test.** `TestStationBehindACappedGatewayGetsAPrunedSetpointThatAWitnessHolds`, an expected failure with three daemons. It requires the report of the skip.

## Why it stays open

No fix was attempted, and none is shown to be impossible. The gateway would have to fetch pruned orders for a neighbor, and keep them against its cap until they are served.
That needs limits against a hostile neighbor, and was too large a change to release without an independent test.
