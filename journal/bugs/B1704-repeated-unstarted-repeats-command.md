# A repeated `unstarted` made a command run twice

**Found by** a review of the code (by a model).

**Symptom.** The late duplicate withdrew the next handout, whose `applied` was then refused.

**Cause.** `unstarted` frees the attempt's number, so the next handout had the same one.

**Fix.** Each handout has a number of its own, which the cursor stores. For a client that sends none, `applied` and `failed` now correct a returned handout.

**Test.** `TestRepeatedUnstartedAcknowledgementReturnsNoLaterHandout` and `TestResultCorrectsARepeatedUnstartedAcknowledgementWithoutANumber`.

**Cost.** Two or three bytes for each cursor, after the fields that the fourth release reads. Without the number, a duplicate that a crash of the consumer follows still repeats the command.
