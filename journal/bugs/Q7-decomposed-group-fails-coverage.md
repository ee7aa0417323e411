# Q7: a decomposed group name gave a target that no station has

**Found by** an independent tester (a model) of the consumer, coverage and drafting fixes.

**Symptom.** `sign --roster` refused, and `coverage --wait` failed, an order that every station of its group applied.

**Cause.** Without a roster, the fix of G4 drafts such a group in two normalization forms. The roster checks, including that of R3, required both.

**Fix.** `roster.HasKnownSpelling` accepts a target if the order also has an equivalent one that the roster knows. Signing, the review and coverage share it.
An order with only the wrong form still fails, since devices compare bytes. Drafting one form would miss the stations that have the other.

**Tests.** `TestOneNormalizationFormOfAGroupSatisfiesTheGoal` and the script `order_decomposed_group`, which fail without the fix.

**Cost.** An old roster that lacks all stations of one form passes, like any that lacks only some members of a group.
