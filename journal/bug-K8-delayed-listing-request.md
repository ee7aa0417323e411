# K8: a delayed request made a new command count as old

## Finding

By reasoning, in [the journal of random fleets](random-fleets.md). A virtual-time test with a request that is 30 s late reproduced
it.

## Cause

A witness subtracts the stated age from the time at which the request arrives, so a delay moves the log's beginning forward.

## Fix

The witness marks a command that came live in the 2 minutes before that beginning. Before it skips such a command, the station
asks about it once more. A delay can only make a command look older, so the verdict "new" wins. If that inquiry is delayed as
much, the command is still skipped and reported.

## Test and cost

`TestRequestThatIsDelayedOnThePathSkipsOnlyOldCommands`. Each such command costs one round trip before its skip is reported.
