# A postdated command ran twice after an upgrade and a wipe

**Found** by an independent tester (a model), on real processes of 29166018. The third release had run it before its issue time.

**Cause.** A fence judges a command by its issue time, which presumes that none runs earlier.

**Fix.** The migration raises the subject's floor above such a command, and the token carries that. A wipe before the first registration after the upgrade still loses it.

**Test.** `TestCommandThatRanBeforeItsIssueTimeGetsAFloor`, `TestCommandThatRanBeforeItsIssueTimeDoesNotRepeatAfterAWipe`.
