# E49: a rename that spanned the upgrade repeated commands

- **Found by** an independent tester (a model) of the ordering and reopening fixes.
- **Symptom.** A name was deleted under the second release, and the new name started under this one. It dosed again as attempt 1, and undid an expired command with an earlier setpoint.
- **Cause.** An old tombstone has a position but no commands.
- **Fix.** Every command for the device up to that position counts as handed out, as for a state that cannot be decoded.
- **Test.** `TestNewNameInheritsCommandsOfANameDeletedBeforeTheUpgrade`.
- **Cost.** A new name skips and reports such a command even if the deleted name had filtered it out.
