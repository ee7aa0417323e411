# J10: a damaged inode of the marker stopped all deliveries

**Found by** an independent tester (a model), in the storage fixes.

**How it showed.** Every append failed with `disk_write_failed`.

**Cause.** Such a file can be neither removed nor replaced, and the old marker had to go before any append. The same held for every state.

**Fix.** The start copies the readable states into a new directory with a new marker, and swaps the two by renames. A start between the renames completes them. An unreadable `store.epoch` is left as it is. The lock now covers the store's directory too, which suffices if the inode of `lock` is damaged.

**Test.** `TestDamagedInodeOfAStateOrTheMarkerBlocksNoWrite`, `TestLockExcludesASecondProcessAlthoughItsInodeIsDamaged`.

**Cost.** The old directory stays until an operator deletes it. Damage that appears while the daemon runs needs a restart.
