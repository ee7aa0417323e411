# K35: three file operations had failure cases

**Found by** a review by reading, in `journal/specification-review.md`.

**Symptom.** A lease on a store file made its open fail, a crash could leave a partial key file, and a replaced file changed its owner.

**Cause.** The store opened with `O_NONBLOCK`, `Create` wrote under the final name, and `Replace` copied only the mode.

**Fix.** The open waits for the lease. `Create` links a synced temporary file. `Replace` copies the user and group as far as the process may. On a file system without hard links, a crash can still leave an empty file.

**Test.** `TestOpenFileWaitsForTheHolderOfALease`, `TestCreateNeverWritesUnderTheFinalName` and, as root, `TestReplaceKeepsTheOwner`.

**Cost.** Four more system calls for each open of the store.
