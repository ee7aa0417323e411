# R12: two ditto marks dropped a row

**Found by** an independent tester (a model) of drafting, `publish` and `coverage`.

**Symptom.** Three typed rows gave two orders if two `notes` cells held a lone quotation mark.

**Cause.** The text between the marks is one quoted cell of valid CSV, and nothing displays a note.

**Fix.** A quoted cell that starts and ends at a cell boundary is refused. So is a note or ignored cell of several lines of which one has the shape of a row.

**Test.** `TestSheetThatWouldLoseTextIsRefused`.

**Cost.** A real note of several lines with many separators is refused too.
