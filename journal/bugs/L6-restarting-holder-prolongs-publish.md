# L6: a restarting neighbor kept `publish` waiting

**Found by.** An independent tester (a model) of the clock and witness fixes.

**Symptom.** With the witnesses down, the call had not returned after 93 s.

**Cause.** A holder is asked again after its link has closed (S16), and each answer counted as progress.

**Fix.** Each peer's answer counts once for each level and call.

**Test.** `TestRestartingHolderDoesNotProlongAConfirmation`.
