# L9: a witness of the second release ignores a repeated `publish`

**Found by.** An independent tester (a model) of the clock and witness fixes.

**Symptom.** The call kept exiting with 4, although that witness and a second peer had the order.

**Cause.** A repeated call relies on no earlier answer (S16), and that witness answers once on each link.

**Fix.** None was attempted. Trusting the earlier answer would bring back S16, a false confirmation, and the error ends with the upgrade of the witness.

**Test.** `TestRepeatedConfirmationCountsAWitnessThatAnswersOnce`, an expected failure.
