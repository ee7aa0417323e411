# M4: a stale witness ended the comparison of heads

**Found by.** An independent tester (a model) of the trust fixes.

**Symptom.** A station and a witness missed a rotation and started together. The station ran a forged order after 2.6 s.

**Cause.** The head or checkpoint of any witness counted, even during that witness's own comparison.

**Fix.** Such a witness flags its head and issues no checkpoint. Flagged heads count only if three witnesses, or all, agree; otherwise witnesses that start together would wait for each other.

**Test.** `TestWitnessThatIsComparingItsHeadConfirmsNone`.

**Cost and limits.** With another witness down, such a station waits about 10 s. A witness with no order and no rotation sets no flag, so that a new network starts at once. Nor does one of the second release.

The remaining cases are part of the known issue K37.
