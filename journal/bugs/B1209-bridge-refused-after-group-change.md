# A bridge with `--group` for a former group never started again

**Found** by an independent tester (a model), on real processes of 29166018. It worked until the next power cut.

**Cause.** The check against typing errors refused the options that the consumer already had.

**Fix.** It accepts those. After a lost disk, a device with a reissued certificate accepts any group at the first opening of a name.

**Test.** `TestConsumerOfAFormerGroupStartsAfterARestartAndAWipe`.

**Cost.** Such a device no longer catches a misspelled group of a new name. Its receipts then say "no consumer matches".
