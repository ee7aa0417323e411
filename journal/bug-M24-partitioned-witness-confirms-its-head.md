# M24: a witness that is cut off from the others ends a station's wait

- **Found by** an independent tester (a model) of the fix of K37.
- **Symptom.** A witness missed a rotation in a partition in which it kept a neighbor. A station that started there ran an order of the removed keys, although the partition healed within its wait.
- **Cause.** A witness's head counts as confirmed until it has an outage of all its links.
- **Test.** `TestWitnessThatIsCutOffFromTheOthersDoesNotEndTheComparison`, an expected failure.
