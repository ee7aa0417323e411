# A late RTU reply was taken for that of the next request

**Found by** an independent tester (a model) who compared the code with the Modbus specifications.

**Symptom.** Three valves that had never moved were applied.

**Cause.** After a timeout and one idle period, the next reply counted, although two could be on their way.

**Fix.** The line counts the missing replies of each unit and function ([own Modbus transports](../own-modbus-transports.md)). On TCP, transaction IDs continue across connections. A command without a reply to its write is no longer applied by a measurement that passes through its value.

**Test.** `TestSerialReplyCountsOnlyForItsRequest`, `TestLateReplyOfAGatewayDoesNotCountOnTheNextConnection` and `TestModbusCommandWithALostWriteIsNotAppliedByAPassingValve`.

**Cost.** After a lost frame, its unit gets no request for 3 timeouts, and after an outage for 6.
