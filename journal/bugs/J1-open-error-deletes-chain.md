# J1: one failed open at a start deleted the chain

**Found by** an independent tester (a model), in the storage fixes.

**How it showed.** After one EIO, the peer went from generation 2 to 1, and a recovery skipped a command.

**Cause.** The fix of S19 took any EIO from `open` for damage, at the first attempt.

**Fix.** `StartupFileSystem` repeats every open and read of a start that fails with EIO: three times each, and then for 5 s in all. That covers states, the marker and segments in one place. Exiting, as f9d45ab did, would bring S19 back.

**Test.** `TestTransientOpenErrorsAtAStartLoseNothing`.

**Cost.** A start with a bad block takes up to 5 s longer. An error that outlasts that counts as damage. A state that cannot be opened then stays in `state.damaged-*` (J10).
