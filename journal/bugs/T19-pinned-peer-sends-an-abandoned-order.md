# T19: a pinned peer pushed an order of the abandoned branch

**Found by.** An independent tester (a model) of trust and ceremonies.

**Symptom.** Every neighbor banned it.

**Cause.** Its recent publications were pushed on each new link without a look at the chain.

**Fix.** They are dropped unless the chain has their signers.

**Alternatives and wrong guesses.** The first test passed without the fix, because only a relay that has measured its uplink gets pushes.

**Test.** `TestPinnedPeerPushesNoPublicationOfTheAbandonedBranch`.

**Cost.** None known.
