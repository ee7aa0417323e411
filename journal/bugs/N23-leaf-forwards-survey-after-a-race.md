# N23: a leaf that was first with one order spends tens of kilobytes on a survey

Fixed later: see [the fleet's state](../fleet-state.md#acknowledged-receipts).

- **Found by** running `TestLeavesAmongDroppersSpendUnderTwoKilobytes` on 60 seeds. It fails on 4 at f9d45ab, and on 33 at 1c2bbce. All figures are simulated.
- **Cause.** Since [Y2](Y2-survey-stops-at-metered-peer.md), a leaf forwards a survey if a relay got one of the last two orders from it first. In each of 11 traced failures, that was the evidence.
  A relay with few working neighbors subscribes to a leaf, which then wins some races. The leaf spends 10 to 26 kB instead of under 2.
- **Fix, in part.** A leaf that is neither slow nor distant no longer races. It treats a subscribed relay like any other until that relay has requested a late offer.
  A relay reports no first delivery of an order that an answering relay had offered. Then 1 of 120 seeds failed in one build, for another reason, and 1 of 30 in the final one.
- **Side effect.** The races had hidden lost hints: 1 of 20 seeds of `TestSurveyReachesARelayWhoseOnlyHonestNeighborsAreLeaves` failed. A leaf with fewer than 4 silent relays now sends copies of its hint, and 150 seeds pass.
- **Cost.** The first order reaches a relay behind a metered peer about 2 s later.
- **Tests.** `TestLeafThatIsASpareSourceSpendsUnderTwoKilobytes` fails without the fix. `TestLeafBesideARelayThatWasLateSpendsUnderTwoKilobytes` is the expected failure.
- **Review of the changed tests,** by an independent reviewer (a model). The first test was weaker than this bug allows: it discarded the result of a seed on which a relay was late with any of four orders.
  Now only the last two orders exempt a seed, and its excess is reported as this bug (seed 11). The scripted expected failure is sound. Of 40 seeds, one more fails, by [Y53](Y53-lost-train-keeps-a-low-uplink.md).

## Why it stayed open

Failed attempt: the leaf sent such a relay a hint after 8 s, and forwarded only if the relay then asked for the survey. Then 1 seed of 60 failed, and every survey test passed.
But a station whose other neighbor passes on only the first round knows the survey, and ignores the hint. It was `unconfirmed` on 30 of 30 seeds, and so was a peer behind it, against none without the change.
If a relay also asks while its own receipt has not arrived, 23 of the 60 seeds fail again, since that is true of the droppers. A wrong report costs more than the bytes, so neither change was kept.

What remains is a relay that really lacked the order for 2 s. Its leaf sees the same packets whether the relay's other paths lost a few packets or are still down.
