# G47: a rename or a lost disk undid a command of the station's former group

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** After "open" for all and "emergency close" for its group, a station left that group. A new name of its consumer, or a recovery, then ran "open" again.
- **Cause.** A command that no longer targets the device did not count as one that may have run.
- **Fix.** It counts if an earlier name has got it.
- **Test.** `TestNewNameUndoesNoCommandOfAFormerGroup`.
- **Cost.** The new name skips and reports that setpoint.

## Why it stays open

Failed attempt: counting each recovered command of any group as possibly run made the expected failure below pass. But on real processes, a wiped station that had always been in south
then skipped its setpoint for a command of north, and `TestActuatorEndsAtOrderInForceUnderRandomHistories` failed. That takes no change of groups, so it was reverted. The rename is fixed.

Proof for the lost disk: a wiped station of south has "open" for all, and a later "emergency close" for north. If it was in north then, "open" must not run. If it never was, "open" is owed.
Its certificate, its log and the witnesses' answers are the same in both histories, since no peer records the groups that a device had. `TestWipedStationUndoesNoCommandOfAFormerGroup` is the expected failure.

The proof holds for the present protocol.

Failed attempt: a reissued certificate listed the device's former groups in an extension, and a recovered command of such a group counted as possibly run. That took about 20 lines. On real processes, one run each:

| The command of north | Without the extension | With it |
|---|---|---|
| Ran before the move to south and the wipe | "open" undoes it, unreported | "open" is skipped and reported |
| Was published after the move | "open" runs, as it must | "open" is skipped and reported |

The second row is a new lost order at each moved station, for as long as its former group gets commands. A date in the extension would not separate the rows, since the certificate is installed
at an unknown time after it is issued. An extension also holds only 128 bytes, and a device can have 16 groups of 64 bytes. It was not kept. Witnesses could date the change; that was not built.

A station that recovered under an earlier build and left the group before the upgrade has no record of it either ([F43](F43-earlier-recovery-is-forgotten.md)).
