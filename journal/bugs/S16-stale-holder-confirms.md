# S16: a repeated `publish` counted a witness that had lost its disk

**Found by** an independent tester (a model) of the data path.

**Symptom.** A first `publish` reached one witness, which then lost its disk. A station returned, and the second `publish` succeeded, although no witness had the order.

**Cause.** An answer counted for as long as its job lived.

**Fix.** A repeated call asks every holder again. Until a record is confirmed, an answer also ends with its link, or when it is 10 s older than the question that another holder answers.
A peer now answers a repeated question on the same link too.

**Failed attempt.** The age limit alone passed the script but not the test whose second call follows at once.

**Test.** `TestWitnessThatLostItsDiskNoLongerConfirms`.

**Cost.** A round trip for a repeated `publish`, which now exits with 3 at a cut-off peer even if an earlier call was confirmed.
