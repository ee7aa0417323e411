# A postdated bundle made an old receipt the newest

**Found** by an independent tester (a model), on real processes of 29166018. A courier's `applied` replaced a later `failed`.

**Cause.** A receipt that was signed before its bundle's unsigned time counted as of that time.

**Fix.** It must follow the saved results by the earlier of both times, or by its revision. The station dates it by its known time, or else not before its newest order.

**Test.** `TestPostdatedBundleDoesNotMakeAReceiptNewerThanASurvey`, `TestCarriedStateDoesNotReplaceALaterResultOfAnOrderOutsideItsBundle`.

**Cost.** A restarted station whose clock is behind its last survey, and that has no newer order, has its receipt refused as stale.
