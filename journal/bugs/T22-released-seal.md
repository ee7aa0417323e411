# T22: `audit verify` failed for a genuine order whose seal was released

**Found by** an independent tester (a model) of rotations, revocations and the audit.

**Symptom.** The first archive of a station that had joined after a rotation was invalid.

**Cause.** No peer still had the seal's page, and only an order from before the seal could be `attested`.

**Fix.** A delivery log states whether its device still accepted the order after the rotation. With that statement and without the page, the order is `attested`. Accepting any log was rejected: deleting a page would then validate an order that missed the seal.

**Test.** The script `audit_released_seal`.

**Cost.** Such an order rests on a device's word.
