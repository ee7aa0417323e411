# Q23: a command from a fast clock blocked the setpoints that followed it

**Found by** an independent tester (a model) of the fixes of U12 and Q11.

**How it showed.** For the 4 minutes by which the command was postdated, each station skipped new setpoints.

**Cause.** The rule of U12 trusted issue times.

**Test.** `TestSetpointFollowsCommandOfFastDraftingClock` is an expected failure.

## Why it stays open

Failed attempt: an order that was logged 5 s to an hour before its issue time, by the witnesses' clocks, counted from its arrival. That passed this case on real processes, but caused the silent reversals of Z21 and Z22, and was removed.

Proof: at 12:00 a station runs a command that is dated 12:04, and at 12:01 it gets a setpoint that is dated 12:01. In one history, a right clock drafted the setpoint after the command had run, so it is owed.
In the other, the command's fast clock drafted the setpoint 3 minutes before the command, and it was slow to arrive, so it must not run. Records and arrival times are equal, at the witnesses too.
The rule of U12 stays, because the bug that it fixed is worse: it needed no wrong clock, and reopened a valve at a healthy station. This one needs a wrong clock, leaves the actuator alone, and is reported.
