# J9: a hung sync prevented the start

**Found by** an independent tester (a model), in the storage fixes.

**How it showed.** After 90 s the gateway had no API, and had relayed nothing.

**Cause.** `store.Open` synced without a timeout.

**Fix.** During a start, a sync fails after 10 s, and so does every further one until it has returned. The store then defers its writes, as after any failed sync.

**Test.** `TestStoreOpensWhileSyncsHangAndContinuesAfterwards`.

**Cost.** A read or a rename that hangs still blocks the start.
