# `coverage` gave a receipt's time as that of the action

**Found** by an independent tester (a model), on real processes of 29166018. It printed "applied at TIME".

**Cause.** The wording.

**Fix.** It prints "reported applied at TIME".

**Test.** `TestSilentStationKeepsItsDatedResultUntilItAnswers`.
