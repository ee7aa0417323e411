# K30: wiped peers in a cycle of witnesses waited for each other

## Finding

By reasoning, in [the journal of the snapshot](../recovery-snapshot.md). An independent tester (a model) of the known bugs reproduced
it on real processes.

## Cause

A recovering witness answered only its own witnesses, which resolves only cycles of two.

## Fix

A refusal names the devices for which its sender waits, directly or not, as in edge-chasing deadlock detection. A peer answers a
device once it has caught up with its neighbors, and each of its witnesses has either given a complete answer or waits for that
device. So a false refusal achieves no more than an empty listing.

A related lead was real too: the unfinished answer of a failed witness kept a station from asking the spare at its address. The
spare's answer now replaces it.

A peer whose witnesses are dead still waits, because nothing else can tell it what it has run.

## Test and cost

`TestCycleOfWipedWitnessesRecovers` and `TestSpareReplacesTheUnfinishedAnswerOfAWitness`. A refused request now gets an answer of
8 bytes for each awaited device, up to 128. A cycle through a released peer still needs `recovery close`.
