# A disk cap ended the rereads of a setpoint

**Found by** an independent tester (a model) of the bridges.

**Symptom.** A valve that was opened by hand still showed its old value, without an alarm.

**Cause.** Pruning kept the setpoints of the MQTT bridge only, and the Modbus bridge needs the payload too.

**Fix.** A setpoint in force with a reading is needed. The bridge also goes on rereading one that the daemon cannot judge for a time, as without a known time.

**Test.** `TestSetpointWithAReadingIsNeededWhileItIsInForce`.

**Cost.** The cap cannot free those payloads. One that the fourth release has pruned stays unmonitored until the subject's next order.
