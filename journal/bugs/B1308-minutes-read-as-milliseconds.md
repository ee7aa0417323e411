# The Modbus map read `2 mins` as 2 ms

**Found by** an independent tester (a model) of the bridges.

**Symptom.** With that `settle`, a valve that ran through its target was applied.

**Cause.** The parser replaced "min" by "m", which left "ms".

**Fix.** Each unit is looked up by its whole name, and any other is refused. So is a header such as `Tolerance (%)`, whose sign the comparison of headers ignored.

**Test.** `TestDurationHasTheUnitThatItNames` and `TestErrorsNameTheLineAndTheCause`.

**Cost.** A map with `us`, `ns` or such a header needs a correction.
