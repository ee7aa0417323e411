# K18: drafting could repeat commands or give conflicting orders

**Found by** the developers, who recorded it in `docs/procedures.md` and `journal/order-batches.md`.

**Symptom.** A batch that was drafted again ran its one-shot commands twice. Without a roster, two rows of one subject could move one actuator twice.

**Cause.** Each draft has new nonces, and an overlap that could not be decided was accepted.

**Fix.** An undecided overlap is refused if a common station would act twice. A batch is refused if `--out` still holds one of its commands, unexpired. Deriving the nonce from the row was rejected: it would silently drop a command that is meant to run again. For the same reason, a draft into another file is a new command, which three administrators review.

**Test.** `TestConflictingRowsNeedProofOfDisjointTargets` and the script `order_redraft`.

**Cost.** Such sheets need a roster, and a deliberate repetition needs another file name.

**Former certificates.** An independent tester (a model) read that the check ignored earlier and replaced certificates. `TestConflictingRowsAreCheckedAgainstFormerCertificates` confirmed it.
Conflicting rows that both target one such certificate are now refused. Comparing by device was rejected: one station that ever moved between two groups would block their sheets.
The roster keeps former certificates, so the refusal outlasts the installation; separate batches avoid it.

The same tester showed that two tests had lost the precedence note for different payloads. They assert it again, on a batch that is drafted with a roster and reviewed without.
