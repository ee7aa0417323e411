# An order that "stations will ignore" cancelled a certificate

**Found** by an independent tester (a model), on real processes of 29166018. An order with a reserved subject but no system extension superseded the valid ones, and its review had no payload.

**Cause.** Ranks apply to every setpoint of a subject, whether or not a station can apply it. The review said otherwise.

**Fix.** `sign` and the console refuse such an order, and `inspect` shows its payload and its effect. Ranks are unchanged, since all releases must agree on the heads.

**Test.** `TestSignRefusesAReservedSubjectWithoutTheSystemExtension`.
