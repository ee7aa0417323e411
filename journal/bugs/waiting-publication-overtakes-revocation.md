# A publication that awaited its rotation overtook that generation's revocation

**Found by** an independent tester (a model) of the core, once in a recorded history.

**Symptom.** The order reached the revoked device.

**Cause.** After a rotation, a publication waited only for the revocations that a witness had announced.

**Fix.** It also waits for those of the link that supplied the rotation. Waiting for every link would let any neighbor delay it.

**Test.** `TestPublicationThatAwaitsARotationAlsoAwaitsItsRevocation`, which fails without the fix.

**Cost.** A supplier that lies delays publications for up to 10 s after that rotation.
