# J33 and J34: the check of notes ignored quotes and semicolons

- **Found by** an independent tester (a model) of the fix of Q8.
- **Symptom.** Without a roster, a quoted list before a note of one word was refused with the advice to quote it. A sheet with semicolons still lost a target.
- **Cause.** The check knew only the comma, and did not look at the cell of the targets.
- **Fix.** It applies to every separator that also separates targets, and not to a cell that holds that separator.
- **Test.** `TestIgnoredColumnTakesNoTargetWithoutRoster`.
