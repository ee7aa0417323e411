# An archive verified without a revocation

**Found** by an independent tester (a model), on real processes of 29166018. After that file was deleted, a revoked device's deliveries and receipt counted as verified.

**Cause.** No signature covered which amendments, or which chain head, the exporter had.

**Fix.** The delivery log signs both, and `audit verify` fails if the archive lacks one. Logs of earlier releases still verify, without that check.

**Test.** `audit_lost_authority.txtar`, `TestArchiveOfRelease29166018Verifies`.
