# A spare reports a missing handover that has happened

**Found** by an independent tester (a model), on real processes of 29166018. Its configured witnesses were unnamed, and had been stopped.

**Cause.** Handovers name serial numbers, and the spare has never seen its old witnesses' certificates.

**Open.** No fix was tried. The spare cannot tell its own old witnesses' handover from that of any others, unless handovers also state addresses.

**Test.** `TestSpareWithUnnamedWitnessesSeesTheirHandover`, an expected failure.
