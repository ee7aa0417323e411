# An executed command was `skipped` at a station of the earlier release

**Found** by an independent tester (a model), on real processes. Its consumer had been deleted, and created again with `--start-at-end`.

**Cause.** `ambiguousSkipReasons` lacked `ignored by start_at_end`.

**Fix.** It has that, and so every reason for which that release skips an order that a consumer can run.

**Test.** `TestStartAtEndOfAnEarlierReleaseIsUncertain`.
