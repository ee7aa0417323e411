# K8: a delayed request made a new command count as old

## Finding

By reasoning, in [the journal of random fleets](../random-fleets.md). A virtual-time test with a request that is 30 s late reproduced
it.

## Cause

A witness subtracts the stated age from the time at which the request arrives, so a delay moves the log's beginning forward.

## Fix

The witness marks a command that came live in the 2 minutes before that beginning. Before it skips such a command, the station
asks about it once more. A delay can only make a command look older, so the verdict "new" wins. If that inquiry is delayed as
much, the command is still skipped and reported.

## Test and cost

`TestRequestThatIsDelayedOnThePathSkipsOnlyOldCommands`. Each such command costs one round trip before its skip is reported.

## Why it stays open

Proof: each exchange with the witness takes 30 s, and it says that it held the command. In one history the requests were delayed, and the command came 15 s after the log began. In the other the answers were delayed, and it came 15 s before,
and the lost disk ran it. The monotonic clocks of both ends read the same in both, since no exchange measures a one-way delay. Wall clocks would separate them only if they were known to be right. Other witnesses that got the command later do not help,
since this one and the lost disk may have had it first. The counter is only a lower bound (K5).
