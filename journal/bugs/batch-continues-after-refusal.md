# A batch went on after a refused order

**Found by** a review of the code by a model.

**Symptom.** A later command ran without its predecessor, in `publish` and at the console.

**Cause.** Only the courier stopped a subject.

**Fix.** Both omit and report an order that depends on an unpublished one: a later command or a lower order, of its subject and possibly at its stations. A higher setpoint is still published.

**Test.** `TestPublishOmitsTheOrdersThatDependOnARefusedOne` and `TestRefusedOrderStopsTheCommandsThatFollowIt`.

**Cost.** In `publish`, dependent orders no longer share a request, so each takes a sync of its own.
