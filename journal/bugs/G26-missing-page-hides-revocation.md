# G26: `audit verify` verified a revoked device's log if a page was missing

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** With `devices/` deleted from the archive, a revoked device's deliveries were reported as verified.

**Cause.** The registry took a missing page of revoked devices for one that does not list the key.

**Fix.** Logs and receipts are unverified, with that reason, while the newest rotation's page for their key is missing.

**Test.** `TestLogIsUnverifiedWithoutThePageThatMayRevokeItsDevice`, which fails without the fix.

**Limit.** No rotation commits to a revocation of the current generation, so its deletion cannot be detected.
