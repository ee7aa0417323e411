# Q23: a command from a fast clock blocked the setpoints that followed it

**Found by** an independent tester (a model) of the fixes of U12 and Q11.

**How it showed.** For the 4 minutes by which the command was postdated, each station skipped new setpoints.

**Cause.** The rule of U12 trusted issue times.

**Fix.** An order that was logged 5 s to an hour before its issue time counts from its arrival, unless the other order was too. The witnesses' clocks correct the time of arrival,
since a slow device clock would otherwise let an old setpoint undo a command.

**Test.** `TestOrderThatWasIssuedAfterArrivalOfAPostdatedOneIsLater`.

**Cost.** A station without the witnesses' time, or that got the command only after the setpoint's issue time, still skips and reports the setpoint (U12). A step of the device's clock between the arrival and the decision shifts the arrival.
