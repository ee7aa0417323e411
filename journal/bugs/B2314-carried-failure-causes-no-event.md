# A failure in a courier's receipt caused no event (B2314)

**Found** by an independent tester (a model), on real processes of 29166018. The receipt was collected while the console was stopped. The restarted console showed `failed`, but never emitted `order.failed`.

**Cause.** That of B1509: the console compared a receipt's time with the time up to which it had reported.

**Fix.** That of B1509. The console saves what it has reported of each station. The tester's script no longer shows the fault; it has no test besides that of B1509.
