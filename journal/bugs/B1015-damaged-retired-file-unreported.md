# Damage to `log/retired` showed no problem

**Found** in a review of the retirement of entries. Its records were checked only when a cursor or an order needed one.

**Cause.** The start compared only the size of the file, and the daily check omitted it.

**Fix.** The daily check counts the damaged records, and `status` reports `log_damaged`. The file still has one copy, so an order whose record is damaged gets a second log entry if it is fetched again. No actuator repeats it, since cursors hold ranks.

**Test.** `TestScrubCountsDamagedRetiredRecords`.
