# A slightly postdated proposal failed for good

**Found by** an independent tester (a model).

**Symptom.** An order that was 45 s ahead was signed and then refused, although it was valid 15 s later.

**Cause.** Every refusal of the peer was final.

**Fix.** The refusal of an order that is ahead of the peer's time is retried, and reported as a delay.

**Test.** `TestRefusalThatTimeEndsIsRetried`.

**Cost.** Signed proposals that follow it in its subject wait too, for under 5 minutes.
