# T14: after a restore, an export overwrote the archived delivery log

**Found by** an independent tester (a model) of rotations, revocations and the audit.

**Symptom.** Signed delivery times were lost, and a genuine `attested` order failed verification.

**Cause.** The file was named by the log's first cursor, which a restore preserves.

**Fix.** An export replaces a statement only with one that starts with the same deliveries, and otherwise takes the next file name. Naming it by the epoch was rejected, because a disk image keeps that. Verification reports a station's earliest delivery.

**Test.** The script `audit_restore`.

**Cost.** An export reads and verifies its earlier statement.
