# G49: after a power cycle, a station ran a command of its new group that it had passed

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** North and south each got a dosing command. A station moved from north to south, restarted by SIGKILL, and dosed twice. A widened `--subject` after a crash did the same.
- **Cause.** The position after an ignored entry was saved only with the next change or at an orderly stop. That position cannot be derived again under another view.
- **Fix.** It is saved after an ignored command that a group or filter could match. A command that names only other devices needs no write.
- **Tests.** `TestPassedCommandStaysPassedIfViewChangesAfterCrash` and `TestIgnoredCommandStaysPassedAfterACrashAndAChangeOfGroups`. The model of `TestActuatorEndsAtOrderInForceUnderRandomHistories` had saved the position before each join, which hid the bug.
- **Cost.** One synced write for each consumer and batch of such commands. If that write fails, as on a full disk, the next request repeats it.
- **Seen on the way.** After a crash, a reserved setpoint counts as handed out even if it arrived superseded. A change of groups at that start then repeats its successor as attempt 2. That is [Q51](Q51-reserved-setpoint-repeats-successor.md).
