# N23: a leaf that was first with one order spends tens of kilobytes on a survey

- **Found by** running `TestLeavesAmongDroppersSpendUnderTwoKilobytes` on 60 seeds. It fails on 4 at f9d45ab, and on 33 at 1c2bbce. All figures are simulated.
- **Cause.** Since [Y2](bug-Y2-survey-stops-at-metered-peer.md), a leaf forwards a survey if a relay got one of the last two orders from it first. In each of 11 traced failures, that was the evidence.
  A relay with few working neighbors subscribes to a leaf, which then wins some races. The leaf spends 10 to 26 kB instead of under 2.
- **Test.** `TestLeafThatWasFirstWithAnOrderSpendsUnderTwoKilobytes` is the expected failure. After unrelated changes of timing, the bug also showed at 2 of 58 leaves in the short form of
  `TestSurveyNamesExactlyTheCutOffStations`, which now reports single forwarding leaves as this bug and still fails for any other leaf above the limit.

## Why it stays open

Failed attempt: the leaf sent such a relay a hint after 8 s, and forwarded only if the relay then asked for the survey. Then 1 seed of 60 failed, and every survey test passed.
But a station whose other neighbor passes on only the first round knows the survey, and ignores the hint. It was `unconfirmed` on 30 of 30 seeds, and so was a peer behind it, against none without the change.
If a relay also asks while its own receipt has not arrived, 23 of the 60 seeds fail again, since that is true of the droppers. A wrong report costs more than the bytes, so neither change was kept.
