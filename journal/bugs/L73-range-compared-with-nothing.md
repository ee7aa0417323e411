# L73: `sign` compares a narrower range with a roster without certificates, and says nothing

**Found by** an independent tester (a model) of the fix of [G77](G77-narrowed-range-cuts-off-device.md), on real processes.

**Symptom.** The signers gave the fleet's sheet as `--roster`. None was warned, and a station was cut off.

**Cause.** The check passed if it found no certificate of the enrollment key.

**Fix.** That gets the same warning as a missing roster. A row without a certificate does not say which key has enrolled it, if any, so it cannot justify a refusal.

**Test.** `retirement_roster.txtar`.

**Cost.** A warning for a key that has enrolled nothing.
