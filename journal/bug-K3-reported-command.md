# K3: an adopted command returned to a wiped station

## Finding

The promise check found repetitions where the witnesses had lacked an order ([its journal](promise-check-slow.md)). An independent
tester (a model) of the known bugs reproduced one case: a station ran a command in a partition, the command missed the seal and
was reported, the station was wiped, and the adoption brought it back as `attempt` 2.

## Cause

A listing omitted the commands that its witness knew only from reports.

## Fix

A listing includes those that were reported before the asking log began, and the report's envelope can be its bound.

The general case has no fix. If no answering witness knew of the command before the wipe, the station and the witnesses are in the
same state whether or not the lost disk ran it. The counter does not help, because a station that is cut off cannot update it.
Skipping every such command would skip all that reach a witness late. It stays at `attempt` 2, which the default bridges skip.
Reports are not saved, so a witness that restarts, or sees the adoption before it answers, falls under that case.

On real processes, the reproduced case still showed in 1 of 6 runs after the fix, on a busy host. That run was not traced.

## Test and cost

`TestReportedCommandIsNotRepeatedAfterItsAdoption`. Each page scans the table of reports.
