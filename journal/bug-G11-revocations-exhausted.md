# G11: the printed revocation stopped working at the 105th replacement

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Each revocation repeated all earlier keys, until the generation's limit was reached.

**Cause.** Bulk enrollment printed `--replaced`, and the roster cannot know which keys are revoked.

**Fix.** Enrollment prints the keys that it has just replaced. `revocation create --data` omits those that a peer knows as revoked. Marking keys in the roster at drafting was rejected, because a draft may never be published.

**Test.** The script `revocation_replaced`.

**Cost.** `--replaced` without `--data` still lists every replaced key.
