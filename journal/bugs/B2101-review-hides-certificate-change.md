# The review of a certificate order hid a change

**Found** by an independent tester (a model), on real processes of 29166018. After two enrollments, `sign` called changed groups "as before", and omitted the operator flag.

**Cause.** The review compared only with the roster's previous certificate, which the station may never have had.

**Fix.** It shows every field, with each other value that an earlier certificate has.

**Test.** `certificate_order_review.txtar`, `TestSignShowsOrChecksEverySignedField`.
