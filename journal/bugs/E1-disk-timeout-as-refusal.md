# E1: the API called a valid record refused

**Found by.** An independent tester (a model) of the core.

**Symptom.** With a stalled or full disk, the API answered 422 for a record that took effect.

**Cause.** `classifyPublishError` took every unlisted error for a verdict, and the timeout had no sentinel.

**Fix.** Every failure after acceptance, and the limit of waiting records, wraps `peer.ErrNotStored` and yields 503. So does a timeout of the clocks. A pin waits for a chain that is being saved.

**Test.** `TestValidRecordThatTheDiskFailsToStoreIsNotRefused`, `TestOnlyAFinalVerdictIsARefusal`.

**Cost and limits.** `publish` still exits with 1, "refused or failed", and its message says that the record may take effect.
