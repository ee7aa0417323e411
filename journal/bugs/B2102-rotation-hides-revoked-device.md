# A rotation revoked a station unseen

**Found** by an independent tester (a model), on real processes of 29166018. The author added a key to the set of revoked devices, and the signers saw only a count. The seal and the adoptions were as opaque.

**Cause.** Those lists hold hashes and keys, and nothing tied them to what the outgoing generation had authorized.

**Fix.** `sign` checks them against [a file of evidence](../signed-fields.md), refuses an order or a readmission without evidence, and names each key that lacks a revocation. The cost: a second file for the signers, and M signature checks for each sealed order. A peer that has pruned a sealed order cannot draft.

**Test.** `TestSignChecksTheListsOfARotationAgainstItsEvidence`, `TestSignShowsOrChecksEverySignedField`.
