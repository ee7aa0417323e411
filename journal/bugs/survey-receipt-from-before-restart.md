# A receipt from before a restart replaced a newer one

- **Found by** an independent tester (a model) of the operator's tools, by reading.
- **Symptom.** In a unit test, a replayed `pending` replaced `applied`.
- **Cause.** The sequence of two processes' receipts is unknown, so each replaced the other any number of times.
- **Fix.** The operator remembers the replaced revision, which may return only if it is final.
- **Test.** `TestReceiptFromBeforeARestartDoesNotReturn`, which failed before the fix.
- **Cost.** 8 bytes for each station of a survey. An old receipt that arrives for the first time still counts until the station is asked again.
