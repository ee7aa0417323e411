# V12: a full table dropped a confirmed revocation

**Found by.** An independent tester (a model) in the design review.

**Symptom.** Each side of a partition published the 512th amendment, and then dropped that of the other.

**Cause.** The publisher's limit applied to received amendments too.

**Fix.** Peers accept twice that limit. Beyond it, they still revoke the keys, and raise `revocations_omitted`.

**Alternatives and wrong guesses.** A count above 512 would make the previous release close the link, so the head caps it and the digest
shows further changes.

**Test.** `TestRevocationsOfTwoPartitionsMergeAtTheAmendmentLimit`.

**Cost.** Up to 1.5 MiB of amendments instead of 0.75 MiB.
