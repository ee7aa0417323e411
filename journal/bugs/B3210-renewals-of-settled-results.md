# Healthy relays were `waiting`, and renewals used up the limit of surveys (B3210, B3211)

**Found** by an independent tester (a model), on real processes. The fix of B2601 had caused both.

**Symptom.** After two commands to every device, a relay was `waiting` in 22 of 24 samples. After a failed command and a later one, the fourth `state --survey` took 40 s.

**Cause.** Every `failed` and `stored` result below a head was asked for again after each state receipt, for 24 hours, and each such renewal counted as a wait.

**Fix.** A renewal is no wait. A command's failure is renewed at once only if its reason announces a retry or could hide one, and otherwise [after a minute](B3506-forwarded-retry-shows-final-failure.md). An order without a consumer is not renewed while the next order for the same targets has none either.

**Test.** `TestSettledResultIsNotRenewedAfterALaterOrder` and `TestRenewalOfAResultIsNoWait`.

**Cost.** None. An interrupted command, and any failure at a station of 29166018, is still renewed for 24 hours.
