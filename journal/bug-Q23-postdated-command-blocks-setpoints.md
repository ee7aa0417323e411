# Q23: a command from a fast clock blocked the setpoints that followed it

**Found by** an independent tester (a model) of the fixes of U12 and Q11.

**How it showed.** For the 4 minutes by which the command was postdated, each station skipped new setpoints.

**Cause.** The rule of U12 trusted issue times.

**Test.** `TestSetpointFollowsCommandOfFastDraftingClock` is an expected failure.

## Why it stays open

Failed attempt: an order that was logged 5 s to an hour before its issue time, by the witnesses' clocks, counted from its arrival. That passed this case on real processes, but caused the silent reversals of Z21 and Z22, and was removed.
