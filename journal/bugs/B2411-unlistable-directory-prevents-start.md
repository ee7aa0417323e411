# A store directory that cannot be listed prevents the start

**Found** by an independent tester (a model), on real processes of 29166018. The daemon exits instead of relaying.

**Cause.** `Open` returns the error of the listing.

**Open.** No fix was tried. A failed listing must not count as an empty log, so the daemon needs a mode that relays without a store.

**Test.** `TestUnlistableDirectoryPreventsNoStart`, an expected failure.
