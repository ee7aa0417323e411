# A restore of the peer made its console lose proposals

**Found by** an independent tester (a model).

**Symptom.** The console wrote to a deleted file, and its next start lacked every proposal since the restore.

**Cause.** The manual's `tar` commands covered the console's directory, and the console did not notice.

**Fix.** Both commands exclude that directory, which also protects against older archives. The console refuses every change, and lists a problem, once its path leads to another file.

**Test.** `TestReplacedDatabaseAcceptsNoProposal`.

**Cost.** One `stat` for each commit.
