# After the enrollment of a wrong request, the right key was refused

**Found by** an independent tester (a model) of backup, restore, upgrade and enrollment.

**Symptom.** The station's real key counted as replaced, so the device needed a new key.

**Cause.** No replaced key could return.

**Fix.** `device enroll --name --request --replace` returns a station to its own replaced key. A sheet cannot, because rerunning an old one would undo real replacements.

**Test.** The script `device_reused_key`.

**Cost.** Enrollment is offline, so it cannot check that the key is not revoked. Peers still refuse a revoked one.
