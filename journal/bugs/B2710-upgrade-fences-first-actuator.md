# After the upgrade of a station with only an observer, its first actuator started with a fence

**Found** by an independent tester (a model), on real processes, in a review of the fixes since 29166018. It was a regression of the fix of B1203.

**Cause.** The migration recorded lost results for observers too.

**Fix.** It does so only for actuators.

**Test.** `TestObserverAloneLeavesTheFirstActuatorWithoutAFence`.
