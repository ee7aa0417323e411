# K15: a log reader could get an order twice in one epoch

**Found by** the developers (models), who listed it as a limit in `docs/storage.md` and `journal/log-format.md`.

**How it showed.** By reading: a power loss that also destroys a synced append. The test reproduces it on the model of a disk.

**Cause.** The marker was renamed after an entry became visible, and synced only with the next consumer state.

**Fix.** The marker covers the batch and is synced before the batch is visible. If that fails, the entries are still shown, since they are durable, and consumers wait.

**Test.** `TestLossOfAnyVisibleEntryStartsAnEpochAfterAPowerLoss`.

**Cost.** Two syncs for each append instead of one. Relaying does not wait for them.
