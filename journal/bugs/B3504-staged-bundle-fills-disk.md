# B3504: a staged bundle took the space of its own orders

**Found by.** An independent tester (a model) of batches, bundles and consoles, on real daemons.

**Symptom.** With 11.5 MB free and a bundle of 6 MB, half of the orders were stored, and then the station held every order without a limit.

**Cause.** The staged file is the commit record, and is freed only after the last append. Nothing checked before the commit that the log had room too.

**Fix.** Before the rename, the daemon extends the temporary file by the estimated size of the orders that the log lacks, synchronizes it and truncates it again. If that fails, it refuses the bundle, names the space that it needs, and holds nothing.
`statfs` would be cheaper, but ignores quotas. A binary staged file would still need twice the size. Freeing the staged file's start while storing needs a cursor in it, and holes, which not every file system has.

**Test.** `TestBundleWithoutSpaceForItsOrdersIsRefusedAndHoldsNothing` fails without the fix. It also checks that a repetition needs no space for its orders. The tester's script and its control pass.

**Cost.** The size of the new orders is written once more. A bundle that fits the log, but not beside its copy, is refused.

**Limit.** The space is proved, not reserved. If another writer takes it during the import, the station holds its orders and reports `bundle_incomplete` until space is freed. The error of that append still says that the order is being relayed.
