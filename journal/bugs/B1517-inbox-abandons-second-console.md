# The inbox stopped sending signatures to the only console that could publish

**Found by** an independent tester (a model).

**Symptom.** The first console's peer was down, and the second console returned to a proposal without signatures.

**Cause.** The state `publishing` ended all retries.

**Fix.** A signature is retried, and an unanswered proposal is offered again, until some console has published or withdrawn it.

**Test.** `TestInboxSendsItsSignatureToAConsoleThatReturnsWhileTheOtherCannotPublish`.

**Cost.** None.
