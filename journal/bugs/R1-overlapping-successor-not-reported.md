# R1: `publish` succeeded for a correction that an order to its group already superseded

**Found by** an independent tester (a model) of the control room's commands.

**Symptom.** "close" for one station had an earlier issue time than "open" for its group. `publish` exited with 0, and the gate stayed open.

**Cause.** `FindSuccessor` compared targets by name, so a group never matched one of its members.

**Fix.** A peer has no roster, so it takes any group to overlap any other target (`orderset/overlap.go`). Such a later order gives the status `possibly_superseded` and exit status 7.
Headers whose bodies have not arrived count too. Within one command it gives only a note, since one subject for several groups is an ordinary batch.

**Test.** `TestPublishReportsHowFarLaterOrdersCoverTheTargets`.

**Cost.** A new exit status, also for two disjoint groups if separate commands publish their orders against the sequence of issue.
