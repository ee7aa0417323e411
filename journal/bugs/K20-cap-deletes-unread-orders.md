# K20: a disk cap deleted orders that a consumer had not read

**Found by** the developers (models), who listed it as a limit in `docs/configuration.md`.

**How it showed.** A consumer that was behind reported current orders as skipped.

**Cause.** Pruning knew only of unconfirmed publications.

**Fix.** It also keeps a segment with an order in the retention window that a consumer has not passed and would not skip. A log above its cap is reported, and pruned again every 5 s.

**Test.** `TestDiskCapKeepsOrdersUntilTheConsumerHasAcknowledgedThem`.

**Cost.** A consumer that never runs lets the log grow to its size without a cap.
