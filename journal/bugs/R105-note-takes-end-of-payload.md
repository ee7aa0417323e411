# R105: a note took the end of an unquoted payload

- **Cause.** A typed row that omits its empty note has the same bytes as a saved row with a note. Only decimal commas were refused.
- **First fix.** Every filled, unquoted note after an unquoted subject or payload was refused. That refused `subject,payload,notes` as every spreadsheet saves it, which the releases accept.
- **Fix.** Such a note is refused if the sheet shows that it was typed: a space after that separator, or any row that is shorter than the header. So it is after a payload that the note
  would complete to a decimal number, a list in brackets or a list of assignments. The name and region of a new station get the same check.
- **Open.** `lights,red,green` in a sheet without a short row is cut. No rule can refuse it and accept the saved row, since the bytes are equal. A byte order mark or CRLF does not help, since Notepad writes both.
  Saved notes are far more common, and the signers see the cut payload.
- **Tests.** `TestNoteThatMayBeTheRestOfAnUnquotedCellIsRefused`, `TestIgnoredCellThatMayBeTheRestOfATypedNameOrRegionIsRefused`, and the expected failure `TestTypedPayloadWithABareSeparatorIsNotCut`.
