# M7: `revocation create --data` dropped a key that had to be revoked again

**Found by** an independent tester (a model) of the trust, ceremony and audit fixes.

**Symptom.** After `revocations_omitted`, the new draft silently lacked the device, which kept getting orders.

**Cause.** The fix of G11 dropped every key that the peer knew as revoked, also a named one, and one that the rotation had omitted.

**Fix.** Only `--replaced` omits keys, and only those that the signing generation revokes in its rotation or an amendment.

**Test.** The script `revocation_repeated`.

**Cost.** A named key can be revoked twice.
