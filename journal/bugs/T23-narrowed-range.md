# T23: a narrower enrollment range invalidated an unchanged archive

**Found by** an independent tester (a model) of rotations, revocations and the audit.

**Symptom.** The log of a former device outside the new range failed verification.

**Cause.** Old certificates were checked against the newest generation's range.

**Fix.** Only a wrong signature fails. The statements of a device outside the range are listed as unverified, like those of other excluded devices.

**Test.** The script `audit_narrowed_range`.

**Cost.** None.
