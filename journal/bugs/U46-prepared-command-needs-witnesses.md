# U46: a recovered station skipped a prepared command while its witnesses were down

- **Found by** an independent tester (a model) of the fix of A43, which had caused it.
- **Symptom.** A command was signed before a station's wipe, and published after its recovery while it was off. If the witnesses were down or had restarted, the bridge skipped it as one that may have run.
- **Cause.** The fix demanded a verdict that the command was new, so an intact station depended on its witnesses.
- **Fix.** Only a verdict that casts doubt makes it a later attempt.
- **Test.** `TestCommandDraftedBeforeAWipeIsAFirstAttemptIfItIsPublishedLater`.
