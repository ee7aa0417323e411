# The last known wrong actions

Each was fixed, or was taken for two histories with the same evidence. A [review](review-of-the-last-wrong-actions.md) has since returned K16, K90, R102 and R103 to the known issues.

| ID | Outcome | Test |
|---|---|---|
| G47 | Fixed. The commands that do not fit a token become one floor, with a hash of the groups. It applies only to a disk with other groups, where it also withholds and reports unrelated older setpoints | `TestNewDiskWithOtherGroupsUndoesNoCommand` |
| K16 | Fixed for a killed reaper: the bridge is a subreaper too, and kills what it inherits. If both are killed, no process of the product is left to do that | `TestDescendantOfHandlerEndsBeforeNextOrderOfItsSubject` |
| R102 | Fixed: a peer that is stopped or not synchronized drafts a tombstone. To a synchronized one, a correction that has reached no witness is unpublished | `TestCancellationRevertsNoCorrectionThatTheMistakesAuthorLacksToo`, `order_cancel.txtar` |
| K90 | Two histories: a resumed machine has the state and clocks of the original. It reports the command as `fenced` once it hears the witnesses | `TestResumedSnapshotReportsACommandThatWasDueInIt` |
| R103 | Two histories: an undone rename, and the outage of one of two programs. Each name gets a command at most once | `TestNameThatWasServedBesideAnotherGetsTheCommandOfItsAbsenceOnce` |
| R105 | Two histories: a typed and a saved row have the same bytes. The signers see the payload as it was read | `TestRowWithABareSeparatorIsReadAsASpreadsheetHasSavedIt` |
| K24 | Two histories: a station that no request reaches, and one that is off. `unconfirmed` claims nothing | `TestRelayWhoseHintsAreAllLostIsUnconfirmedLikeOneThatIsOff` |

## Fixes that were considered and not made

- **K16:** a lock that descendants inherit. A lasting service would hold it too, and block the next bridge for good.
- **K90:** a registration before each command. No command would run without the witnesses, and a snapshot just after that registration would still repeat it.
- **R103:** fencing each name that returns. After every restart of the daemon, the slower of two programs would lose commands. A hash of each bridge's handler or topic could tell most renames apart, but not those of the API.
- **R105:** refusing the row. That [was tried](bugs/R105-note-takes-end-of-payload.md), and refused every sheet that a spreadsheet saves with notes after the payload.

## A fence that a fast clock has dated (R121)

A wiped station cannot tell its own fast clock from witnesses that have resumed from the time of their shutdown, so it takes the later date. That fenced all commands for up to 30 days.
The date only has to be above the commands that can have run. Two minutes after the witnesses' start, a confirmed station that has caught up holds those, so it lowers the fence to the highest issue time.
The fences of single actuators are now lowered too, which a corrected clock had not done. A command of the outage that no peer supplies by then can repeat, but only if most clocks are wrong alike.

## Retirement (R120) and revocations (D111)

An observer counts an unread entry just before it is retired, and the count is saved after the retirement. A crash between the two loses that increment of the counter.
Keeping such entries instead would let a dead observer stop retirement for good. The list of saved states now ends with the revoked keys, which replaces the time of a revocation at each station.

## A postdated order after a wipe

A harsh run of the promise check (seed 202) reported reversals at three stations. Each had run a setpoint that was dated 20 s ahead, and then a higher command. Each was wiped inside a partition before that date,
so the setpoint looked new and ran again, up to 1.6 s before the command arrived. No witness could supply the command within the bounded wait, which is a documented exception that the checker lacked for this case.
The stations did hold the setpoint 2 to 7 s before its issue time. Holding such an order for the fence would have prevented these three, but would let an urgent setpoint from a fast clock wait for the witnesses. It was not tried.
