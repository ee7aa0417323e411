# Q29: a station behind a capped gateway skips a pruned setpoint that the witnesses hold

**Found by** an independent tester (a model) of the consumer fixes. The endless wait that it reported is fixed as [J24](J24-pruned-setpoint-blocks-current.md). This is the remainder.

**How it shows.** A station and its only neighbor have both pruned a current setpoint, and a consumer starts to need it. The station reports the skip after a minute, although an uncapped witness beyond the gateway has the order.

**Cause.** A peer fetches a pruned order again only for its own readers. For a neighbor, it does so only with orders that a failed disk has evicted (`reconcile/refetch.go`).

**Fix.** A peer polls its witnesses about the pruned orders that it awaits (`reconcile/pruned.go`). A witness that has pruned one too hands the request to its daemon, where all neighbors
count as one more consumer. So the existing selection bounds its disk, keeps the order until it is served, and asks the next witness. The witness's report stops the station's minute during a slow transfer or an outage.
That report also replaces the count of unavailable orders as the evidence for a skip, which did not name the order. Only witnesses are asked: every working peer can reach one, and a request to all neighbors would flood a capped fleet.

**Not chosen.** Never pruning a current setpoint would not help the gateway, which the setpoint need not target, nor a station that has already pruned it. It would also fill small disks again ([J22](J22-refetch-fills-the-disk.md)).

**Wrong guess.** The first version left checkpoints alone. A station and its witness then both omitted the order from their digests, so neither was current, and the station stayed so for over 30 s after its skip.
Awaited orders now count as held once the witness has reported.

**Tests.** `TestStationBehindACappedGatewayGetsAPrunedSetpointThatAWitnessHolds`, `TestCappedGatewayPassesOnMorePrunedSetpointsThanItsCapHolds`, `TestPrunedSetpointIsNotSkippedDuringAnOutageOfACappedGateway`,
`TestSetpointThatAGatewayAndItsWitnessHavePrunedIsSkippedAfterATimeout`, `TestCappedGatewayKeepsAFetchedSetpointUntilTheRequestEnds`, `TestOrdersThatAreFetchedForAClientCostItNoQuota` and `TestClientCanHaveAPrunedOrderFetchedOnlyAFewTimesInAnHour`.

**Cost.** Two message kinds, which older peers ignore; behind an older gateway the setpoint is still skipped. The gateway downloads the order again, and may not be `synchronized` meanwhile.
A hostile neighbor can make a capped peer download each pruned setpoint three times an hour, and can occupy the neighbors' share of the cap. A hostile witness can keep a consumer waiting, with `log_damaged`, for a setpoint that no neighbor has.
