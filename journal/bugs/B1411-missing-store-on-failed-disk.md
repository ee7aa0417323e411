# The daemon exited on a full disk without `store`

**Found** by an independent tester (a model), on real processes of 29166018. That is the state of a new station, and of one whose store was deleted as the manual advises.

**Cause.** The directory and its lock were created outside the deferred writes of a start.

**Fix.** A store that is certainly empty defers both. It takes the lock before its first write, and refuses to write if the directory has been filled meanwhile.

**Test.** `TestStoreWithoutADirectoryOpensOnAFullDisk`.
