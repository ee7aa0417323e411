# K12: a crash forgets a header that was just verified (open)

**Found by.** The list of known bugs, from the exemption in the simulator's rule `stale`.

**Symptom.** After the crash, a consumer can get the earlier order.

**Cause.** Verifying and saving are not atomic.

**Fix.** None. A crash before the sync leaves the same disk as a crash before the packet, after which the earlier order is due. Saving
before the verification would only move that window, and let any neighbor cause writes.

**Test.** `TestVerifiedHeaderSurvivesAnImmediateCrash` is an expected failure.

By reading, a power cut that tears one append of a predecessor and its successor falls in the same window.
