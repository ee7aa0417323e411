# O15: after `recovery close`, a command that was drafted early was skipped

## Finding

An independent tester (a model) of backup, restore and enrollment, on real processes. An operator closed a snapshot without
answers. The witnesses returned, and a command that had been drafted before the newest order was published and skipped.

## Cause

With a quorum of 0, every order below the bound counted as recovered for the whole epoch, and no witness was asked again.

## Fix

Such a command gets an inquiry when it arrives, which fetches first pages and their bounds. Without answers it is still skipped.
Not chosen: calling everything new that the log lacked at the close, which would repeat the commands of a backlog that is still
arriving.

The same tester suspected that a repeated `recovery close` drops the answers whose orders are still arriving, and it did. A second
one is now refused until the recovery has made no progress for 2 minutes.

A tester (a model) of the clients later showed that as F14. The command also answered before its result was on disk, and now
waits for the write (`TestRecoveryCloseReportsAFailedWrite`).

## Test and cost

`TestWitnessesDateCommandsAfterAnOperatorClosedTheSnapshot` and `TestRepeatedCloseKeepsWaitingForTheBacklog`. With dead witnesses,
the skip is reported after the timeout of the inquiry.
