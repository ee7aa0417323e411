# E75: a station's only witness ends its wait although that witness is still waiting itself

**Found by** an independent tester (a model) of the core, on real processes.

**Symptom.** A site was off during a rotation. Its gateway and a station started together, and the uplink followed 6 s later. The station ran an order of removed keys after 3 s, while the gateway refused it.

**Cause.** The heads of all witnesses counted as a confirmed one, even if that was a single head with the flag `unconfirmed`. The rule exists so that witnesses do not wait for each other.

**Fix.** At a peer that is not among its own bootstrap peers, fewer than three heads count only if none has that flag.

**Test.** `TestOnlyWitnessThatDoubtsItsHeadDoesNotEndTheComparison`.

**Wrong guess.** That every witness lists itself. Two that list only each other never confirmed a head again, as a reviewer (a model) showed with `TestUnlistedWitnessConfirmsHeadsAgainOnceItsOwnWitnessHasReturned`.
The doubt of a witness that has asked for this peer's head is now ignored too.

**Failed attempt.** Applying this to a device that has never held an order delayed its first order by 10 s behind a gateway without an uplink, which `TestLeafAnnouncesItsPublicationToANeighborThatConnectsWithinTheDeadline` refuses.
That case, and a metered gateway, whose heads have no flags, stay part of K37.

**Cost.** A station with one or two witnesses waits up to 10 s after a start while those cannot reach their own.
