# K23: coverage succeeded although nothing could act on the order

- **Found by** the project's own documents, which described it as intended (`docs/coverage.md`, `journal/batch-surveys.md`). An independent tester (a model) of the control room's commands noted that `--applied` alone was ignored.
- **Symptom.** `coverage --wait` exited with 0 for a named station without a consumer. `coverage --applied` exited with 0 whatever the stations did.
- **Cause.** The check read only the counts of states, in which `stored` passes, and it ran only with `--wait`.
- **Fix.** The alarm `no_consumer` fails the check, and `--applied` runs it. `stored` still passes for an order to every device, and for one that a bridge acknowledged. An order that the operator's peer lacks counts as having targets.
- **Test.** `TestStoredFailsTheGoalOnlyWhereAConsumerIsExpected` and `coverage.txtar`, which both failed before the fix.
- **Cost.** A relay or tablet in a targeted group fails the check.
