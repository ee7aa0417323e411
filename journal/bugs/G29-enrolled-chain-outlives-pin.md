# G29: the enrolled chain of an abandoned branch outlived a pin

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** `device install` refused every enrollment file of the true branch, and a wipe returned the station to the abandoned one.

**Cause.** A pin changed only the store.

**Fix.** A pin also replaces the data directory's `chain` if that is of another branch. Repeating a pin repairs a station that was pinned earlier.

**Test.** `TestPinReplacesAnEnrolledChainOfTheAbandonedBranch`, which fails without the fix.

**Cost.** In that case the daemon must be able to write its data directory; otherwise the pin takes effect and reports an error.

**The same function** also refused to replace a damaged `chain`. It now does if the new chain verifies the installed certificate.
`TestInstallReplacesADamagedChainOnlyWithinItsNetwork` fails without that.
