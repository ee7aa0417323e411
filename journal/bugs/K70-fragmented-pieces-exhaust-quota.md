# K70: fragmented pieces exhausted the quota of an honest catch-up

- **Found by** `TestThrottledNeighborHoldsUpNobody`, which failed after an unrelated change. At f9d45ab its case fails on 2 of 16 seeds.
- **Symptom** (simulated). A peer received 28 MB for 181 orders of 64 KiB, and then waited for its quota.
- **Cause.** The server's path MTU had fallen to 576, but the client chose the size of the pieces by its own. Each piece came in three fragments, and half were lost.
- **Fix.** The client also takes the size of recent fragments into account. All 16 seeds now finish within 34 s and 18 MB.
- **Test.** That test, unchanged, which fails without the fix.
