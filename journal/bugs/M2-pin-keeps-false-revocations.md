# M2: a pin after an upgrade kept the revocations of a false rotation

**Found by.** An independent tester (a model) of the trust fixes.

**Symptom.** Both true witnesses stayed revoked.

**Cause.** The released state has no generations of revoked keys, and those outside the current amendments counted as generation 1 (T21).

**Fix.** Each gets the latest generation that can have revoked it.

**Test.** `TestPinVoidsTheFalseRevocationsOfAStateWithoutGenerations`.

**Cost and limits.** In such a state, a true revocation that the false head carries and the true chain omits ends with the pin, as in that release.

## What no design can prevent

Proof: `TestPinVoidsTheFalseRevocationsOfAStateWithoutGenerations` and the expected failure `TestPinKeepsTheTrueRevocationsOfAStateWithoutGenerations` start from the same disk: a false rotation that lists a key, and that key in the state.
The second release deleted the signed revocation at the rotation. Both then pin the same chain. One must admit the key, which may be a witness's, and the other must refuse it. No neighbor can prove the revocation either (T10).

The safe response is a report. `chain pin` and `status` now list the keys that only the abandoned branch had revoked, until a revocation of this branch names them. That covers every pin, not only one after an upgrade.
The expected failure requires the report, and so does `rotation_fork.txtar`.

The case is now listed in the threat model instead of the known issues, and `TestPinReportsTheTrueRevocationsThatAStateWithoutGenerationsLoses` asserts the safe response in place of the expected failure.
