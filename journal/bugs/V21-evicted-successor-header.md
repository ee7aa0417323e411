# V21: a full table of headers forgot a successor

**Found by** listing the [table limits](../table-limits.md).

**How it showed.** After 16,384 further headers without bodies, a superseded order in the log had no pending successor any more, so a consumer could get it.

**Cause.** The older half of the table was evicted, whatever depended on it.

**Fix.** Of each subject with a held order, the last header for each target of the device is exempt. The log bounds their number.

**Test.** `TestFullTableOfHeadersKeepsTheSuccessorOfAHeldOrder`.
