# A provisional result became final once a later order followed it

**Found** by an independent tester (a model), on real processes. A command whose retry had succeeded stayed `failed`, and one that had since failed stayed `stored`.

**Cause.** A state receipt has only heads. `judgeReplacedOrder` took `failed` of a command, and every `stored`, as final, so no survey of orders asked again.

**Fix.** `isProvisional` includes both for 24 hours. After that it includes an announced retry, and a targeted order without a consumer.

**Test.** `TestProvisionalResultIsRenewedAfterALaterOrder`.

**Cost.** A station with such an order gets a survey of orders after each state survey. That includes a relay without a consumer, for 24 hours after a command to every device that another has followed.
