# R4, S22: `publish` said that no consumer acts on an order that then opened gates

**Found by** two independent testers (models), of the control room's commands and of the data path.

**Symptom.** An order named three devices, and a later one named one of them. `publish` exited with 5 and advised a new order, while two gates opened.

**Cause.** A successor for any one target was reported as one for all.

**Fix.** `superseded` needs later orders that together cover every target. Otherwise the status is `possibly_superseded` (R1), whose message claims neither that all devices act nor that none does.

**Test.** `TestPublishReportsHowFarLaterOrdersCoverTheTargets`.

**Cost.** This case now exits with 7 instead of 5.
