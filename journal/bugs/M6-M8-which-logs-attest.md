# M6, M8: the wrong delivery logs attested old orders

**Found by** an independent tester (a model) of the trust, ceremony and audit fixes.

**Symptom.** Revoking a certificate that a retired key had minted made its forged order `attested` (M6). A narrower range failed a genuine order that only a former exporter listed (M8).

**Cause.** The audit inferred a device's past from the first reason for which peers refuse it now.

**Fix.** `Registry.WasValid` asks the chain: the serial was once in range, and the issuer's retirement lists the certificate or revokes its key. A narrowed key gains nothing, since it can still
issue certificates in its range. Revocations of superseded generations were rejected as evidence, because removed keys can sign them.

**Test.** The script `audit_former_exporter` and `TestOnlyARevocationBeforeTheRetirementShowsFormerValidity`.

**Cost.** A device that was revoked before a retirement attests only if the archive has that rotation's page of revoked devices, so it needs an export in that generation.
