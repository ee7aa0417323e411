# K25: one receipt confirmed two devices with the same key

- **Found by** the project's own documents, which described it as intended (`docs/deployment.md`).
- **Symptom.** Two devices shared one row. If one had applied the order, `coverage --wait --applied` exited with 0, whatever the other did.
- **Cause.** The alarm `cloned_identity` had no part in the exit status.
- **Fix.** The alarm at a targeted station fails the check. The row keeps the state that the receipt gives.
- **Alternatives.** A row for each device needs something that tells them apart, but a receipt's process number also changes at a restart, and a silent clone sends none. The state `unconfirmed` would have let hostile neighbors hide a true result. Neither was built.
- **Test.** `TestClonedStationFailsTheGoalOfItsOrders`, which failed before the fix.
- **Cost.** Two hostile neighbors can raise the alarm, which now also fails the check. It lasts for 24 hours, or until the station restarts.

**Verdict** of an independent tester (a model) of the consumer and coverage fixes: the shared row breaks no promise, since the manual states it and the check now fails.
