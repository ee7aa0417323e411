# B37: a consumer in a crash loop was healthy

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** It crashed on one order every 2 s, and never got the orders behind it.

**Cause.** An interrupted attempt was no failure, and came first again.

**Fix.** After three interruptions, the order raises `order_failed`, and follows new orders like a retry. It can be dismissed.

**Test.** `TestOrderThatCrashesItsConsumerIsReportedAndBlocksNoOther`.

**Cost.** The count is in memory, so it starts again with the daemon. Coverage still shows `pending`.
