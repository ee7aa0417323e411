# A spare lost the bases of its cell without a warning

**Found** by an independent tester (a model), on real processes of 29166018. The manual said that it inherits them.

**Cause.** The roster does not hold that setting.

**Fix.** `device enroll` warns as for the other settings, and the manual names it.

**Test.** `certificate_order_review.txtar`.
