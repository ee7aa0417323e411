# A bundle omitted the order of a station's second group

**Found** by an independent tester (a model), on real processes of 29166018. A consumer with `--group` never got it.

**Cause.** `PackBundle` cut each subject at the highest setpoint of all the targets of the device.

**Fix.** The cut is deleted. A bundle has the heads of each target, as the network supplies them.

**Test.** `TestBundleHasTheHeadOfEachGroupThatTheStationMayObey`.
