# G49: after a power cycle, a station ran a command of its new group that it had passed

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A station that moved from north to south dosed for both.
- **Cause.** The position after an ignored entry was saved only with the next change.
- **Fix.** It is saved after an ignored one-shot command.
- **Test.** `TestIgnoredCommandStaysPassedAfterACrashAndAChangeOfGroups`.
- **Cost.** Up to one synced write for each consumer and command that does not match it.
