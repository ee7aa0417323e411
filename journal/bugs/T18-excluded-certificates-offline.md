# T18: offline commands accepted certificates that a retirement excludes

**Found by** an independent tester (a model) of rotations, revocations and the audit.

**Symptom.** Devices that a retired key had minted confirmed an erasure, and appeared in the audit under real stations' names.

**Cause.** Confirmations and archives lacked the pages of retirements and revoked devices, so only the signature was checked.

**Fix.** Both carry those pages, and `attestation.Registry` applies the peers' rules. `rotation erase` refuses an excluded device, also on the evidence of another confirmation. `rotation confirm` waits for the rotation's pages. The audit lists an excluded device's statements as unverified. Failing the archive was rejected, since a genuine old log cannot be told from a forged one. For that reason, a revoked device's log still makes an order `attested`. A revocation that no given file holds cannot be known offline, so the review shows each device key.

**Test.** `TestErasureCountsNoDeviceThatPeersRefuse` and the script `audit_retired_key`.

**Cost.** A confirmation grows by up to 43 bytes for each retired certificate. After a retirement, an older archive needs one new export.

**Verdict** of an independent tester (a model) of the trust fixes: a revoked device's log may attest under `docs/audit.md` if the device was once valid, although the standing is the same as for a trusted log. For a device that never was valid, it broke the promise of `audit verify`: that is M6.
