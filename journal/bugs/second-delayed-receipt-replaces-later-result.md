# A second delayed receipt replaced a later result

**Found** by `TestStoreHasTheLatestResultUnderRandomHistories`, once its surveys overlapped again. It was not shown on real processes.

**Cause.** The record identified a result's receipt by its time. A delayed receipt kept the later result but renewed that time, so the next delayed one no longer recognized it.

**Fix.** Each recent receipt remembers which orders it covers.

**Cost.** Those ranges stay in memory for up to 8 receipts of each station. That was not measured.
