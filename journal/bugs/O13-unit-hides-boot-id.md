# O13: the packaged unit hid the boot ID

## Finding

An independent tester (a model) of backup, restore and enrollment, on real processes. A restart of the daemon during a recovery
made a station skip a new command.

## Cause

`ProcSubset=pid` hides `/proc/sys`, so each restart counted as a reboot of unknown length.

## Fix

The unit no longer has that setting.

## Test and cost

`TestUnitLeavesTheBootIDReadable`; systemd itself was not run. The daemon can read the rest of `/proc`. Other processes stay
hidden, and `/proc/sys` read-only.
