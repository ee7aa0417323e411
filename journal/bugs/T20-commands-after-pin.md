# T20: `audit export` and `rotation confirm` failed after a pin

**Found by** an independent tester (a model) of rotations, revocations and the audit.

**Symptom.** Both reported an invalid signature at a peer that had delivered an order of the abandoned branch.

**Cause.** They verified that order against the pinned chain.

**Fix.** The delivery log lists it as `abandoned` without its file. Confirmations and the seal of `rotation create` skip it.

**Test.** The script `audit_pinned`.

**Cost.** The archive lacks that order's content.
