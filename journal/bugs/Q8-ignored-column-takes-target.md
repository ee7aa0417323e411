# Q8: an ignored column took a target after an unquoted comma

**Found by** an independent tester (a model) of the consumer, coverage and drafting fixes.

**Symptom.** Under `subject,payload,devices,reason`, the row `intake/14,close,station-1, station-2` targeted only station-1.

**Cause.** The fix of G5 read only the notes column.

**Fix.** Drafting also checks the ignored cell that follows a column of targets. Other ignored cells may name a station, since no list can continue there first.
Without a roster, a single word in that cell of a comma-separated sheet is refused. That was first thought impossible, until an independent reviewer (a model) pointed out that a refusal loses nothing.

**Test.** `TestIgnoredColumnTakesNoTarget` and `TestIgnoredColumnTakesNoTargetWithoutRoster`, which fail without the fixes.

**Cost.** Such a cell cannot consist of the name of an untargeted device or group.

## Why it stays open

Proof: without a roster, `close,intake 14,intake 15` under `payload,devices,reason` is both a list that has lost a target and a row with a reason. The bytes are the same, and refusing them refuses every valid sheet of that layout.
`TestIgnoredColumnTakesNoTargetOfTwoWordsWithoutRoster` is the expected failure.
