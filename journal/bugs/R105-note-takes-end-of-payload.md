# R105: a note took the end of an unquoted payload

- **Cause.** A typed row that omits its empty note has the same bytes as a saved row with a note. Only decimal commas were refused.
- **Fix.** An unused cell directly after an unquoted subject or payload is refused unless it is empty or quoted. The pattern for numbers is deleted.
- **Rejected.** A space after the comma, or other rows with empty cells, suggest how a file was written, but `red,green` and an appended row defeat both. Acceptance would also change from one day's rows to the next.
- **Cost.** A spreadsheet with the notes directly after the payload must move that column once.
- **Test.** `TestNoteThatMayBeTheRestOfAnUnquotedCellIsRefused`.
