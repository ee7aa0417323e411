# E2: a corrected clock counted as downtime

## Finding

An independent tester (a model) of the core, on real processes. A wiped station's clock was corrected by 10 minutes, and the
station rebooted before a witness had answered. An acknowledged command came again as `attempt` 2.

## Cause

After a reboot, all wall time since the saved beginning of the log counts as its possible age.

## Fix

A step that the daemon sees, or that the boot clock reveals between two runs, moves the saved beginning too. A step while the
device is off cannot be told from downtime.

## Test and cost

`TestCorrectionOfTheClockIsNoDowntime`. Each step causes one write.

The remaining case is a known issue, with the expected failure `TestCorrectionOfTheClockBetweenTwoBootsRepeatsNoCommand`.
