# T15: a pin kept the snapshot of the abandoned branch

## Finding

An independent tester (a model) of rotations and forks, on real processes. A station had recovered on a false branch. After `chain
pin` it skipped each new command and held setpoints.

## Cause

The bound, the generation and the listed successors were those of the abandoned branch, whose headers could no longer be verified.

## Fix

At each change of the chain and each start, abandoned orders leave the listings, and the bound falls to the next order of the log.
If the recovery was unfinished, or an abandoned order had moved the windows of the witnesses, the snapshot opens again. Always
opening it would make every station that was enrolled on that branch wait for its witnesses.

## Test and cost

`TestPinRevisesTheSnapshotOfTheAbandonedBranch`. In the two cases that open the snapshot, consumers wait for witnesses on the true
branch.
