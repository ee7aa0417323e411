# B3605: an order that was drafted earlier missed the replay after a restart of a base

**Found by** an independent tester (a model), on real daemons.

**Symptom.** It was published while the base was down for 3 s, and 16 stations ran it 46 to 65 s after the base's start.

**Cause, fix and cost.** Those of [B3606](B3606-replay-omitted-a-cancellation.md).

**Test.** `TestRestartedBaseReplaysAnOrderThatWasDraftedEarlier`, which fails without the fix.
