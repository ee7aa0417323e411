# M22 and M23: `audit verify` doubted genuine archives

**Found by** an independent tester (a model) of the fixes for backdated orders and for G26, which had caused them.

**M22.** An order older than its seal failed as unsealed if its only exporter had a fast clock. The verifier compared the raw delivery time with the rotation's, although the exporter had
judged that with its witnesses' clocks. The log now records that verdict as `precedes_rotation`, and the raw time counts only without it. `TestVerdictOfAnExporterOutweighsItsFastClock` shows it.

**M23.** The second release exported no pages of revoked devices, so its archives now list logs as unverified once a rotation carries a revocation. That answer is true: such an archive
is the same as one whose pages were deleted (G26). It verifies with status 0, and one export by this release adds the pages. The changelog has that upgrade step.
