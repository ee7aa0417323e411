# A setpoint that the subscriber had lost was not sent again

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** The subscriber was killed with a setpoint in hand. The station reported `result_missing`, and nothing followed while the bridge stayed connected.

**Cause.** Forwarding made a setpoint final, and the bridge repeated one only at a new connection.

**Fix.** The list of subjects has `result_missing`. The bridge then publishes the setpoint again after 30 s, and at doubling intervals, until it has a result or is dismissed.

**Test.** `TestSetpointWithoutAResultIsRepeatedAtDoublingIntervals` and `TestSetpointLacksAResultUntilItsSubscriberOrAnOperatorAnswers`.

**Cost.** A subscriber that reports no results gets each setpoint 11 more times in its first day. The repetition comes after the deadline of 30 s.
