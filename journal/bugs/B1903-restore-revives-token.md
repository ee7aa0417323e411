# A restore revived a revoked token

**Found by** an independent tester (a model).

**Symptom.** The token went from status 401 back to 200.

**Cause.** A revocation deleted a file, which the restore created again.

**Fix.** It renames the file, and that name outweighs a restored copy. The manual's backup omits the tokens.

**Test.** `TestRestoredTokenStaysRevoked`.

**Cost.** One small file for each revoked token. A copy of the directory on another disk still lacks later revocations.
