# O14: concurrent enrollments lost rows through a symbolic link

**Found by** an independent tester (a model) of backup, restore, upgrade and enrollment.

**Symptom.** Two enrollments exited with 0, and the roster lacked half of the stations.

**Cause.** `LockDirectory` locked the link's directory, and `Replace` wrote its target.

**Fix.** Both use `ResolveLinks`, also for a target that does not exist yet. `sign` had the same mistake.

**Test.** `TestLockAndReplaceAgreeOnTheTargetOfALink`.

**Cost.** None.
