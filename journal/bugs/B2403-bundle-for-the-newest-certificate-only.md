# A bundle was packed for groups that the station did not have yet

**Found** by an independent tester (a model), on real processes of 29166018. It ran a setpoint that an order of its real group had superseded.

**Cause.** `courier pack --device` read only the roster's newest certificate.

**Fix.** It packs for every certificate that the roster has for the station.

**Test.** `TestBundleHasTheHeadOfEachGroupThatTheStationMayObey`.
