# A wiped witness is healthy before it has copied

**Found** by an independent tester (a model), on real processes of 29166018. Its `bootstrap` omitted its own address.

**Cause.** The role is lost with the store, and returns only when a station names the peer.

**Open.** No fix was tried. A mark outside the store would cover a wipe but not a spare, and would make an unintended role harder to end.

**Test.** `TestWipedWitnessThatDoesNotListItselfIsRecoveringUntilItHasCopied`, an expected failure.
