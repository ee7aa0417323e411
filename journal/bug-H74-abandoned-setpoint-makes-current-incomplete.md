# H74: an abandoned setpoint made a later station's current orders incomplete

**Found by** an independent tester (a model) of the final fixes, on real processes.

**Symptom.** A rotation abandoned a setpoint, and a station was enrolled afterwards. During each outage, `GET /v1/current` answered 203, although no peer had pruned an order. The fix of J81 caused this.

**Cause.** A listing marks pruned and unsealed orders alike as unavailable, and `FindNewestMissingSetpoint` counted both.

**Fix.** It ignores a setpoint whose ID prefix no seal, rotation or supplement lists (`chain.IsPrefixUnsealed`).

**Rejected by reading.** To ignore all earlier generations: J81 would return for each sealed setpoint.

**Test.** `TestPrunedSetpointOfAnEarlierGenerationIsMissingUnlessAbandoned`.

**Cost.** The answer is still 203 while the station lacks the seal page that covers the setpoint.

**Not traced.** In two of three runs, one before the fix and one after it, the request for all subjects answered 503 because an order "has not arrived completely", although the station was `synchronized`.
By reading, the recovery fetches the header of the abandoned setpoint, which then counts as incomplete.
