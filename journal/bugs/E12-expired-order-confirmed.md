# E12: `publish` exited with 0 for an expired command

**Found by.** An independent tester (a model) of the core.

**Symptom.** The entry peer had just restarted, and no station executed the command.

**Cause.** The expiry was read once, before the witnesses' clocks had answered.

**Fix.** Reading it again after the confirmation (R9) passed the reproduction, but a confirmation could still overtake the clocks. It now waits for them.

**Test.** `TestConfirmationWaitsForTheClocksThatDecideAnExpiry`.

**Cost and limits.** With a silent witness and no agreed time, `publish` of an order that can expire takes about 10 s longer.
