# Rules of the promise check that could not fail

**Found by** an independent tester (a model), in a review of the design.

`synchronized` was checked only on a replaced disk, and `healthy` only against an open snapshot. `stale` ignored the delivering
neighbor, and a pruned entry counted as a copy. No random fault lasted 30 s, and no run pruned.

The new rules apply to every run. The new load is in fixed timelines, since the random run's checker assumes fixed groups
and equal logs at the end. Each row is one run on real processes.

| Rule or load | Timeline | Failing program and rule |
|---|---|---|
| A problem ends after its fault | `TestStatusFollowsLongFaultsOnIntactDisks` | f9d45ab: `healthy` (V9) |
| A full disk is reported | The same | A mutant without `disk_write_failed`: `healthy` |
| `synchronized` on an intact disk | The same | A mutant that ignores the checkpoint: `synchronized` |
| The neighbor's successor | `TestNeighborWithDamagedSuccessorCausesNoStaleAction` | f9d45ab: `stale` (V1) |
| Whole copies, aged history, pruning | `TestAgedAndPrunedHistoryRepeatsNothingAndConfirmsOnlyWholeCopies` | f9d45ab: `confirmed` (S15) |
| A slow handler during a backup | `TestBackupDuringSlowHandlerBlocksNoSubject` | f9d45ab: `arrival` (H8) |
| Changed groups | `TestStationThatJoinsAGroupGetsItsCurrentOrder` | f9d45ab: `skipped`, `arrival`, `consumer` (C10) |
| A restored image | `TestRestoredImageRevertsAndRepeatsNothing` | f9d45ab: `repeated` (K2) |

The checkpoint mutant passed the first timeline. It now pins a neighbor that stays in the station's partition.

**Still unseen.** A client cannot tell which neighbor delivered an order, so `stale` fails only if every possible source held the
successor. A copy is discounted only between two observations of it as pruned or damaged. Of the problems that must appear, only
`disk_write_failed` and that of an open snapshot are checked.

**A find.** The first run after the fix of S8 failed `chain`: a peer with a full disk showed generation 3, and 2 after a kill.
`status` now shows the saved chain.
