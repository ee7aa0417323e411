# Z23: a new command released a recovered setpoint

**Found by** an independent tester (a model) of the second consumer fixes.

**How it showed.** On a wiped station, "self-test" released "open", which undid a "close" that was still in the backlog.

**Cause.** The fix of Q25 and Q31 ended any setpoint's wait.

**Fix.** It ends only that of a setpoint that is not recovered.

**Test.** `TestNewCommandReleasesNoRecoveredSetpoint`.

**Cost.** That reopened [Q31](Q31-U22-command-overtakes-recovered-setpoint.md), whose fix has replaced this one.
