# Q74: a stopping bridge sometimes did not lock the subject of its unkillable process

- **Found by** a developer (a model): `TestUnkillableProcessOfAStoppedBridgeBlocksOnlyItsSubjectAtAnotherConsumer` failed once in 25 runs on a loaded machine.
- **Symptom.** Another consumer ran a handler of "valve" beside that process.
- **Cause**, by reading. The subjects were locked in a goroutine. If `releaseLock` got the mutex first, it held it until it had closed the files.
- **Fix.** `releaseLock` locks the subjects itself.
- **Test.** `TestReleaseLocksTheSubjectsThatStillHaveAProcess`.
- **Cost.** None.
