# The fourth release started on an upgraded directory

**Found** by an independent tester (a model), on real processes, in a review of the fixes since 29166018. The upgrade drill expects a refusal.

**Cause.** The journal had gained skips and floors, which that release ignores, but the guard was unchanged.

**Fix.** The guard has a new name, which that release takes for a consumer of an unsupported version. The upgrade renames the file, so it needs no free space.

**Test.** `TestFourthReleaseRefusesADirectoryThatThisOneHasOpened`.
