# M2: a pin after an upgrade kept the revocations of a false rotation

**Found by.** An independent tester (a model) of the trust fixes.

**Symptom.** Both true witnesses stayed revoked.

**Cause.** The released state has no generations of revoked keys, and those outside the current amendments counted as generation 1 (T21).

**Fix.** Each gets the latest generation that can have revoked it.

**Test.** `TestPinVoidsTheFalseRevocationsOfAStateWithoutGenerations`.

**Cost and limits.** In such a state, a true revocation that the false head carries and the true chain omits ends with the pin, as in that release.

The remaining case is a known issue, with the expected failure `TestPinKeepsTheTrueRevocationsOfAStateWithoutGenerations`.
