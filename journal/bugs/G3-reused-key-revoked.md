# G3: `--replaced` revoked a station in service

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A repaired unit became another station's spare, and was revoked as the earlier key of the first.

**Cause.** Enrollment compared a new key only with current keys and its own row's replaced ones.

**Fix.** Enrollment refuses every replaced key. For rosters that already have such a row, `--replaced` omits current keys, and the review names a key's current owner. From the same tester's leads: no `--out` overwrites a roster, and `--data` saves the key before the roster.

**Test.** The scripts `device_reused_key` and `device_roster_kept`.

**Cost.** A reused unit needs a new key.
