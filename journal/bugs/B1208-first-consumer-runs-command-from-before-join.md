# A first consumer ran a command from before the station joined its group

**Found** by an independent tester (a model), on real processes of 29166018. The groups had changed while the station had no consumer.

**Cause.** Only the existing actuators recorded a change of groups.

**Fix.** The device records and dates it. A first actuator takes that date as its fence, and an observer takes such a command as fenced.

**Test.** `TestFirstConsumerRunsNoCommandFromBeforeTheJoin`, `TestObserverTakesACommandFromBeforeTheJoinAsFenced`.

**Cost.** That fence also covers the device's own earlier commands.
