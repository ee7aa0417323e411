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

## Why it stays open

Proof: a recovering station has reached no witness, reboots, and finds its wall clock 10 minutes further. The witnesses got a command 5 minutes ago. In one history the device was off for 10 minutes, so the command is newer than its log and is owed
(`TestCommandPublishedWhileRecoveringStationIsOffIsHandedOut`). In the other the reboot was instant and corrected the clock, so the lost disk ran the command. No monotonic clock spans a reboot, and the disk is the same.
So are the witnesses, if the lost disk's last statement of its counter had not left, which can take 5 minutes. `attempt` 2 states that doubt, and the bridges skip it. Ignoring the downtime would break the first history instead.

Failed attempt: a witness kept, in memory, the arrival time of each device's last statement of its previous epoch, and limited the age of the log in that device's questions to it. That took about 25 lines. Simulated repetitions in 20 seeds:

| The wipe follows the command | Without it | With it |
|---|---|---|
| After a minute | 20 | 0 |
| At once, before the statement has left | 20 | 20 |

The expected failure remained too. The change was not kept, because it is uncertain: a question does not name its epoch, so the limit applies only if a statement of the new epoch arrives first, which nothing enforces.
By reasoning, a running clone, whose statements alternate the epoch, would also make the station skip commands that it is owed. A sound form needs a new field in the listing request.
