# One neighbor with a fast clock made a station discard the known time

**Found** by an independent tester (a model), on real processes of 29166018. With its witnesses out of reach, every new command waited.

**Cause.** A neighbor's clock that is ahead may reveal a resumed snapshot, so it begins a start, and a start discarded the time.

**Fix.** The time stays known as the interval that covers both clocks, until a witness answers. A command that is issued after the start by both then runs.

**What remains.** Beyond a width of 20 s the time is still discarded, since a neighbor could otherwise date cursors and fences at will. Ignoring that neighbor is no fix: the station cannot tell it from a snapshot that was resumed beside one right clock, where a command would repeat.

**Test.** `TestNeighborWithAFastClockHoldsOnlyTheCommandsOfItsLead`. `TestNeighborWithAFarFastClockHoldsNoNewCommand` is an expected failure.
