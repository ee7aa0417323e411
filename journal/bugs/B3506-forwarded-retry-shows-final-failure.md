# A command showed its earlier failure as final while a subscriber ran its retry (B3506, B3701)

**Found** by two independent testers (models), on real processes. The receipt was wrong before; the fix of B3211 then kept it after the retry had succeeded.

**Cause.** A forwarded retry kept the subscriber's earlier reason, which says that nothing was done. The fix of B3211 trusted each reason to announce a retry.

**Fix.** A command whose retry has been forwarded is `stored`, as after a first attempt without a result. A recent failure is renewed once it is a minute older than the latest state receipt, since a subscriber can report late.
The first attempt kept `failed` with a reason that said "may have run". That state still ends `coverage --wait --applied` at once.

**Test.** `TestForwardedRetryOfACommandHidesItsEarlierFailure` and `TestFailureThatAnnouncesNoRetryIsRenewedAfterAMinute`.

**Cost.** At most one more survey a minute, for 24 hours after a failed command that another has followed.
