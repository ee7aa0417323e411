# A tolerance in percent was read in units

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** The column `Tolerance (%)` with 2 meant 2 m on a range of 5 m, so a stuck gate was `applied`.

**Cause.** The comparison of headers ignores punctuation, and `%` with it.

**Fix.** A map refuses a column whose header has `%`, and says what to write instead.

**Test.** `pointmap`: `TestErrorsNameTheLineAndTheCause`.

**Cost.** A map of a valve whose unit is percent needs its headers renamed.
