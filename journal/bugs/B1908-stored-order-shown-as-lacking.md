# `state` said that a station lacked an order in its log

**Found** by an independent tester (a model), on real processes of 29166018. Its certificate lacked the order's group.

**Cause.** A head that is absent from a receipt was taken as missing, and was asked for only 10 s after its arrival.

**Fix.** `state` asks for it at once. Until the answer, the text names both causes.

**Test.** `TestAbsentOrderOfAGroupPointsToTheCertificate`.
