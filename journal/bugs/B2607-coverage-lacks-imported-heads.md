# After the upgrade, `coverage` lacked imported results

**Found** by an independent tester (a model), on real processes. A silent station had `no receipt` for a command until `state` had run once.

**Cause.** The peer needs a station's targets to decode the unnamed heads of its state, and only `state` and the console sent them.

**Fix.** `coverage` sends those of the silent stations before it reads the saved results.

**Test.** `TestCoverageHasTheUnnamedHeadsOfAStateThatNoReaderHasDecoded`.
