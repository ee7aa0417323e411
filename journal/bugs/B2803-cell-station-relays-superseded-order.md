# B2803: a radio station relayed a superseded order to its site

**Found by.** An independent tester (a model) of side paths, on real daemons.

**Symptom.** After a fade of 12 s, the pump on a radio station's LAN ran a cancelled command and a superseded setpoint that targeted only the pump.

**Cause.** A base named successors and marked outdated blocks only for orders that target a station of its cell, and a station waited only for those that target itself.

**Fix.** A station reports the targets of its neighbors, and the base saves them with the key. Both ends treat an order for them like an own one. The station also waits for the body of such a successor, since a link names only the orders that it holds.

Treating every order so was rejected by calculation: a setpoint for all devices can have thousands of successors for single devices elsewhere, and each station would wait for them.

**Test.** `TestCellStationRelaysNoSupersededCommand`, `TestCellStationRelaysNoSetpointThatWasSupersededForItsSite` and `TestBroadcastNamesTheSuccessorsForTheSiteOfAStation` fail without the fix.

**Cost.** One message for each link of a station that has neighbors, and one for each change. Their orders get the priority of the cell's own. Both ends need the fix.
It covers direct neighbors with up to 256 targets, from the time that the base has the report. A device behind those is protected like one behind any relay.
