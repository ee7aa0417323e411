# The revocation of one witness opened the fence of another until its replacement

**Found** by an independent tester (a model), on real processes. A witness had recovered from a lost disk since its last start. After another was revoked, it reported `fence_open`, and a new consumer there got no setpoint. The fix of B2104 had caused it.

**Cause.** A revocation voided the confirmation and the fence unless a majority remained. Each of three witnesses has two of its own, whose majority is both, so that never held.

**Fix.** Of two configured witnesses, the evidence of the remaining one suffices. It is in every majority that has stored a token. A wait would gain no head either, since a replacement copies from the same two disks.
Counting the majority without the revoked witness for every number was rejected: of four, two would suffice while a third valid one could supply a missing head. Nothing changes for any number but two.

**Test.** `TestRevocationKeepsTheEvidenceOfARebuiltWitness`, which also revokes the second witness and expects the evidence to be void, and `TestFenceThatARevocationHasReopenedNeedsOnlyTheOtherOfTwoWitnesses`.

**Cost.** None in traffic. A fence that the remaining witness has not completed still opens again, until that one has. A restart in that time raises the quorum to both again.
