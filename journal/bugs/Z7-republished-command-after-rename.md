# Z7: a pruned command that was published again ran twice after a rename

**Found by** an independent tester (a model), in the second storage and consumer fixes.

**How it showed.** The new name got the command with attempt 1.

**Cause.** The inherited commands omitted pruned ones, although a publication can restore a payload.

**Fix.** Both exceptions for pruned commands are removed.

**Test.** `TestNewNameSkipsPrunedCommandThatIsPublishedAgain`.

**Cost.** The tombstones, and the state of a new name, keep a range for each run of handed commands for good.
