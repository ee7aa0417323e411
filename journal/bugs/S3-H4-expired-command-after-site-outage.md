# S3, H4: stations executed an expired command when their site's uplink returned

**Found by** two independent testers (models), of the data path and of recorded histories.

**Symptom.** A site restarted without its uplink. When the uplink returned, its stations got a command a minute after its expiry, with `expiry_unknown`, although all witnesses answered.

**Cause.** The wait for clocks counted from the start. Only the first responsive link renewed it, and a neighbor on the site had been that link. The visits to witnesses had backed off, for up to an hour.

**Fix.** The arrival of an order that can expire starts a round of time requests and a wait of its own, unless the samples are corroborated (`HandleExpiringOrder`). The round resets the backoff,
which stays at 2 s or less while an order waits. The wait runs beside all other holds. A shared deadline that each arrival extends was rejected: a burst would never be handed out.

**Tests.** `TestOrderThatExpiredDuringSiteOutageIsSkipped` and `TestEachOrderHasItsOwnWaitForDeadWitnesses`. `TestValidLiveOrderCausesNoTimeRequest` guards the witnesses against a request from every station.

**Cost.** A station that has reached no witness since its start hands out each order that can expire 10 to 20 s after its arrival. Other stations and orders wait as before.
