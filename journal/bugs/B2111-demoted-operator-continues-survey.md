# A survey outlasted its peer's operator flag

**Found** by an independent tester (a model), on real processes of 29166018. It collected a receipt 10 s after the demotion.

**Cause.** Only the start of a survey checked the flag.

**Fix.** A new certificate without the flag ends the peer's surveys.

**Test.** `TestLossOfTheOperatorFlagEndsRunningSurveys`.
