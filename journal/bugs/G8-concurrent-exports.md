# G8: simultaneous exports reverted an archive's chain

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A stale peer's export put the chain back at generation 1.

**Cause.** The chain was read and replaced without a lock.

**Fix.** An export locks the archive.

**Test.** `TestExportWaitsForAnotherAndKeepsItsChain`.

**Cost.** Exports into one archive run in turn. Between machines, this relies on the locks of the shared file system, which was not tested.
