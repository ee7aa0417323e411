# B27, G25: the failure or skip of an old order never became a problem

**Found by** two independent testers (models), of the clients and of the operator's tools.

**How it showed.** A command that was drafted 25 hours earlier failed, or a setpoint of that age was skipped. The station was healthy.

**Cause.** The 24 hours of a report counted from the order's issue time.

**Fix.** For a command they count from the newest issue time at its failure or skip. A command's skip is reported until 24 hours after its expiry, and at any age if it is pruned
or uncertain. A skipped current setpoint is reported until it is superseded, or has been expired for 24 hours.

**Test.** `TestReportOfOldCommandLastsForWholePeriod` and `TestRecoveredSetpointUndoesNoCommandAndIsReportedAtAnyAge`.

**Cost.** One saved time for each reported command. A recovered or inherited command without an expiry is reported only within 24 hours of its issue, or a recovery would list 30 days of them.
