# A station's text acted in JSON and CSV output

**Found** by an independent tester (a model), on real processes of 29166018. U+009B reached the terminal, and `;=1+1;` was a formula for a reader that splits at semicolons.

**Cause.** `encoding/json` escapes only the 7-bit control characters, and only the first byte of a cell was checked. Quotes do not help, since such a reader finds them in the middle of its cell.

**Fix.** The commands' JSON escapes every invisible character, with the same value. A report's cell gets an apostrophe before a formula after any separator.

**Test.** `FuzzJSONKeepsItsValueAndHasNoInvisibleCharacter`, `TestJSONOutputEscapesControlCharacters`, `TestReportCellHasNoFormulaUnderAnySeparator`.
