# A row in the Modbus map fenced every subject of another consumer

**Found** by an independent tester (a model), on real processes of 29166018. A command of the downtime never ran, and every setpoint ran again.

**Cause.** Any change of filters, and any new name, displaced each overlapping consumer as a whole.

**Fix.** Only the added patterns displace, and the return fences only those subjects.

**Test.** `TestAddedFilterFencesOnlyItsSubjectsAtAnotherActuator`, `TestNarrowedFilterFencesNoOtherActuator`.
