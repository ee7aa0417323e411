# G5: a surplus cell moved a target into the notes

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The unquoted list `intake-14, intake-15` targeted only the first gate.

**Cause.** A cell beyond the header was refused only if it was filled.

**Fix.** A row may not be wider than the header's line, unless tabs separate it. A row that omits its last cell has the right width, so a note that is exactly a further target of the roster is refused too.

**Test.** `TestSheetThatWouldLoseTextIsRefused`.

**Cost.** A separator at the end of each row, but not of the header, is refused.
