# O10: the manual's replacement procedure revoked the spare

**Found by** an independent tester (a model) of backup, restore, upgrade and enrollment.

**Symptom.** The spare was locked out for good.

**Cause.** The manual's only revocation command selected the station by name, which includes its current key.

**Fix.** The manual gives the command that enrollment prints, and `--replaced`. The review marks the current key of a spare. A name must still select it, for a spare can be stolen.

**Test.** The script `revocation_replaced`.

**Cost.** None.
