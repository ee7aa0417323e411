# K71 and K50: the fixed slow-link seeds allowed missed deadlines

**Source:** `internal/lab/faults/slow_links_test.go`.

**How it showed.** `TestSlowLinkSchedulesAreSafeAndDelayNoSmallOrder` passed in silence when a slow peer got a body, its catch-up, or a small order after its return late.

**Fix.** Every miss is now a violation. Those that the test allowed are the expected failure of K50, and the others still fail it.

**K50 stays open;** no fix was tried here. At 9fb85b2, seeds 14 and 26 of the 36 each missed one deadline, by 3.6 and 3.2 s. Four
commits later, seeds 29 and 34 did instead (simulated). Since the seeds move, the test uses `AllowFailure`.
