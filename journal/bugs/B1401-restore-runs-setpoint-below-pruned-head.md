# After an upgrade, a restored station ran a long superseded setpoint

**Found** by an independent tester (a model), on real processes of 29166018. The third release had pruned the higher order everywhere, since it was a command or had expired.

**Cause.** A witness cannot prove a pruned head, so it omits it, and the fence found only the setpoint below.

**Fix.** A station whose cursor is at such a head registers its rank as the subject's floor. That happens at any start, so it also repairs directories that 29166018 has converted. After a lost disk the setpoint is withheld and reported. A station that loses its disk before its own upgrade has no such record, so `doctor` names these heads at the witnesses. Serving the bare rank was rejected: a station cannot verify it, and its fence would wait for the header for good.

**Test.** `TestRestoreUndoesNoOrderThatAnEarlierReleaseHasPruned`, `TestHeadsThatAnEarlierReleaseHasPrunedAreNamedAndBlockNoBundle`.
