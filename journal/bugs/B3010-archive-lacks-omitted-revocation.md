# An archive trusted a device whose revocation a rotation had omitted

**Found by** an independent tester (a model).

**Symptom.** A peer that reported `revocations_omitted` exported, and `audit verify` trusted the revoked device's log.

**Cause.** After a rotation a peer keeps the revoked keys but not their records, and the export had only records.

**Fix.** The signed delivery log lists the keys in `revoked_devices`. `audit verify` reports the logs and receipts of those devices as unverified, and names the reporter. It ignores the list of a device that signed records exclude.

**Test.** `TestLogIsUnverifiedIfAnExporterKnowsARevocationThatARotationOmits`.

**Cost.** An optional field in the log. A stolen exporter that is not yet revoked can make other logs unverified, but none verified. The verifier holds all logs in memory at once.
