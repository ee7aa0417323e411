# I10: the dashboard called an abandoned order in force

**Found by.** An independent tester (a model) of the second clock and trust fixes.

**Symptom.** After a pin, the false branch's order was in force on the page, and the true one superseded.

**Cause.** The dashboard ranks orders itself, and the API did not name the abandoned ones.

**Fix.** Orders have the flag `abandoned`. The dashboard leaves them out of the ranking, and reads the flag again when the chain head changes.

**Tests.** `TestAbandonedOrderSupersedesNone`, `TestNewChainHeadRefreshesAbandonedOrders`, and `TestReleasedDataDirectoriesOpen` for the flag.

**Cost.** One local request for each listed order after a rotation or a pin.
