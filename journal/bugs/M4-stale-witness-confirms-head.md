# M4: a stale witness ended the comparison of heads

**Found by.** An independent tester (a model) of the trust fixes.

**Symptom.** A station and a witness missed a rotation and started together. The station ran a forged order after 2.6 s.

**Cause.** The head or checkpoint of any witness counted, even during that witness's own comparison.

**Fix.** Such a witness flags its head and issues no checkpoint. Flagged heads count only if three witnesses, or all, agree; otherwise witnesses that start together would wait for each other.

**Test.** `TestWitnessThatIsComparingItsHeadConfirmsNone`.

**Cost and limits.** With another witness down, such a station waits about 10 s. [I9](I9-timed-out-witness-confirms-head.md) covers the other stale witnesses.
