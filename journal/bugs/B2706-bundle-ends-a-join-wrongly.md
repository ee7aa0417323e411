# A bundle ended the wait of a join without having the group's heads

**Found** by an independent tester (a model), on real processes, in a review of the fixes since 29166018. In B2706 it was an earlier bundle, applied again. In B2707 an ordinary peer had packed it.

**Cause.** The fix of B2405 trusted any bundle with a certificate order, and took "for any station" for "complete".

**Fix.** The wait ends only if the bundle's certificate is the one in force, and the bundle states that its source keeps all heads and has omitted none.

**Test.** `TestBundleCoversOnlyTheGroupsOfWhichItHasAllHeads`, and `TestBundleMovesAStationToAnotherGroupWithoutRunningASupersededOrder` for the case that must end it. The test of the certificate in force has only the rerun of the script.

**A mistake on the way.** The streaming parser has its own list of members, and dropped `targets` and `has_all_heads`. No bundle then ended a join. The process test showed it, and `TestParsedBundleKeepsItsCoverageOfGroups` now covers it.
