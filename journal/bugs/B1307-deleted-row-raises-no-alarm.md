# A row that was deleted from the Modbus map raised no alarm

**Found by** an independent tester (a model) of the bridges.

**Symptom.** Its setpoint stayed applied, and a drift alarm ended.

**Cause.** The default filter is the map's subjects, so the bridge never saw that subject again.

**Fix.** The station's receipt says `unreadable` for a setpoint in force that has left the filter of a consumer with a reading, until another consumer applies it. Keeping the old subjects in the filter would fail every later order of a row that has moved to another consumer.

**Test.** `TestSetpointThatLeavesTheFilterOfItsMonitorIsUnreadable`.

**Cost.** The alarm of removed equipment lasts until its setpoint is cancelled.
