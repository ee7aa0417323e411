# A suspension skipped the comparison of heads

**Found by.** An independent tester (a model) of the core, by reading.

**Symptom.** In a simulation, a station that had missed a rotation delivered an order of removed keys when it resumed.

**Cause.** The monotonic clock omits a suspension, so the links seemed alive.

**Fix.** A gain of the wall clock of 30 s or more counts as an outage.

**Test.** `TestSuspensionThatStopsTheMonotonicClockStartsAComparison`.

**Cost and limits.** A forward correction of the clock starts a comparison too, and each packet reads the wall clock.
