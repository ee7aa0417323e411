# A restored witness served its old tokens once its own wait had timed out

**Found** by a review of the code at 29166018 (by a model). With one lagging witness, it confirmed a restored station, which repeated a command.

**Cause.** The check of the witness's disk ended with its start's wait. It also took one answer for enough, which meets every majority only among up to three witnesses.

**Fix.** A witness serves only its own witnesses until enough of them have answered to meet every majority, however long that takes. After its wait it refuses, so that stations back off, and it reports `cursors_unconfirmed`. It asks again at least every 30 s.

**Test.** `TestImageOfAWitnessConfirmsNoImageAfterItsTimeout`, `TestWitnessWithAnUncheckedDiskReportsThatAndIsRarelyAsked`, `TestWitnessWithAnUncheckedDiskServesSoonAfterAPartitionEnds`.

**Cost.** None where the witnesses name each other, since a majority of them suffices. A gateway that restarts while it is cut off from its own witnesses confirms none of its stations until they return.
