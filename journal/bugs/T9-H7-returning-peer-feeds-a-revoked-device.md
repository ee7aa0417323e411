# T9, H7: a returning peer gave orders to a revoked device

**Found by.** Two independent testers (models), of recorded histories and of trust and ceremonies.

**Symptom.** A revoked neighbor got all five orders that had followed its revocation.

**Cause.** Amendments wait for the end of the comparison of heads, but orders were fetched and served meanwhile. The pages of revoked
devices had the same race.

**Fix.** A peer takes no order from a link whose head claims revocations that it lacks, for a limited time. The head has a digest of the
revocations alone, so a supplement blocks nothing. A request that the link did not accept is repeated.

**Alternatives and wrong guesses.** Applying revocations during the comparison would let removed keys revoke the witnesses for good.
Withholding only the orders that came from that link would need the provenance of every envelope and piece.

**Test.** `TestReturningPeerGivesARevokedDeviceNoOrder` and `TestWithheldRevocationBlocksALinkOnlyForATimeout`.

**Cost.** A peer that missed a revocation starts its catch-up only after the comparison. A head with amendments has 4 more bytes.
