# H74: an abandoned setpoint made a later station's current orders incomplete

**Found by** an independent tester (a model) of the final fixes, on real processes.

**Symptom.** A rotation abandoned a setpoint, and a station was enrolled afterwards. During each outage, `GET /v1/current` answered 203, although no peer had pruned an order. The fix of J81 caused this.

**Cause.** A listing marks pruned and unsealed orders alike as unavailable, and `FindNewestMissingSetpoint` counted both.

**Fix.** It ignores a setpoint whose ID prefix no seal, rotation or supplement lists (`chain.IsPrefixUnsealed`).

**Rejected by reading.** To ignore all earlier generations: J81 would return for each sealed setpoint.

**Test.** `TestPrunedSetpointOfAnEarlierGenerationIsMissingUnlessAbandoned`.

**Cost.** The answer is still 203 while the station lacks the seal page that covers the setpoint.

## Status 503 is documented behavior

The request for all subjects can also answer 503, because the abandoned setpoint "has not arrived completely".

**Cause.** A recovery requests the header of each setpoint that a witness lists as unavailable (`handlePageAdded`). The station saves that header, but refuses the unsealed order, so `ListIncomplete` lists it.

**Measured** on real processes, with a setpoint that is the first of its subject: 503 in 11 of 15 runs at 9a9d9409, and in 5 of 7 at ff4ce500. With a sealed predecessor: in 5 of 5 at 9a9d9409.
A witness, which holds the order, answered 503 in all 17 runs that asked one.

**Duration.** It lasted for all 130 s of observation, across a restart, and the station reported `successor_overdue` after 30 s. A supplement that adopts the order ended it in 8 of 8 runs, and a new order of its subject in 5 of 5.
By reading, a first setpoint otherwise counts until it leaves the retention window.

**Documentation.** `current` fails "while a matching order is held or incomplete" (docs/integration.md), and a verified header supersedes "even if it is unsealed" (docs/protocol.md).
docs/configuration.md gives both remedies under `successor_overdue`. K38 covers the skipped predecessor.

**Not traced.** Why the other runs answered 200. Those stations reported no `successor_overdue`, so they presumably never received the header.
