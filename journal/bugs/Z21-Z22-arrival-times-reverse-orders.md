# Z21, Z22: times of arrival reversed two orders

**Found by** an independent tester (a model) of the second consumer fixes.

**How it showed.** After a step of the station's clock, or with two orders from one fast clock, an old setpoint undid a command at a healthy station.

**Cause.** The fix of Q23 moved an order that seemed postdated back to its arrival.

**Fix.** That fix was removed. Only signed times and discounts count.

**Test.** `TestTimeOfArrivalReversesNoOrders`.

**Cost.** Q23 is open again.
