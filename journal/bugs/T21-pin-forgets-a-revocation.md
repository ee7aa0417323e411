# T21: a pin deleted revocations from before the fork

**Found by.** An independent tester (a model) of trust and ceremonies.

**Symptom.** The pinned peer gave a revoked device new orders.

**Cause.** A change of branch cleared all revoked keys.

**Fix.** Each key is saved with the generation that proved it, and a pin keeps those before the fork. In a state of the previous release,
only the keys of current amendments count as later.

**Test.** `TestPinKeepsTheRevocationsFromBeforeTheFork`.

**Cost.** One more field in the state `amendments`.
