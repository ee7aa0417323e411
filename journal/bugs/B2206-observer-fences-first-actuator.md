# An observer gave a station's first actuator a fence

**Found** by an independent tester (a model), on real processes of 29166018. The groups had changed once before.

**Cause.** `hasHadOrders` took the observer's past views for a past as an actuator.

**Fix.** It ignores the views of an observer.

**Test.** `TestObserverGivesTheFirstActuatorNoFence`.
