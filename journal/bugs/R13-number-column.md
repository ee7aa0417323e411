# R13: a column of numbers under `%` was dropped

**Found by** an independent tester (a model) of drafting, `publish` and `coverage`.

**Symptom.** `open,25` became the payload `open`, and no ignored column was reported.

**Cause.** A header without a letter counted as empty, and any whole number below one as a row number.

**Fix.** Only `#` and `№` name row numbers. A column without a header must come first and count the rows. Any other header is an unknown column.

**Test.** `TestSheetThatWouldLoseTextIsRefused`.

**Cost.** An unnamed index with gaps needs the header `#`.
