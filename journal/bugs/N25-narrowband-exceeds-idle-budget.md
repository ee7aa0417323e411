# N25: idle NB-IoT peers exceed 40 MB a month

- **Found by** running `TestIdleNarrowbandPeersStayWithinTheirBudget` on 12 seeds. All figures are simulated.
- **Symptom.** f9d45ab uses 38.5 to 40.0 MB on 11 seeds, and 42.5 MB on one. 1c2bbce uses 38.3 to 39.7 MB on 10, 40.3 MB on seed 4, and 49.4 MB on seed 9.
- **Cause of seed 9.** One witness tested all its neighbors every 20 s for the whole hour. That test included inbound visits, so it probed the standby links of most metered peers. Why that witness kept testing was not traced.
- **Fix.** The test leaves out inbound visits, which are no source of orders. Seed 9 then uses 40.6 MB.
- **Tests.** `TestSearchForNeighborsProbesNoInboundVisit` fails without the fix. `TestIdleNarrowbandPeersStayWithinTheirBudgetOnOtherSeeds` is the expected failure of the rest.
  About 1 seed in 4 is above 40 MB, so any change of timing could fail `TestIdleNarrowbandPeersStayWithinTheirBudget`. It reports an excess of up to 2% as this bug, and fails on a larger one.

## Review of the changed test

An independent reviewer (a model) ran the strict form on the seeds 0 to 20 (simulated). Seed 0, which the test uses, passes at all three commits.

| Commit | Seeds above 40 MB | Mean, MB | Standard deviation | Largest |
|---|---|---|---|---|
| f9d45ab | 5 | 39.5 | 0.9 | 42.6 |
| 631e980 | 5 | 39.5 | 0.7 | 40.6 |
| d4d9c33 | 8 | 39.8 | 0.5 | 40.7 |

The strict form passed only by chance. The rise of 0.3 MB is 1.7 standard errors, so it is neither shown nor ruled out, and no commit was identified.
The test of the other seeds excused any excess. It now fails if their mean is more than 2% above the budget.

## Earlier attempts

Failed attempt: the fix removes the one large excess, but seeds 4 and 9 remain up to 2% above the budget. The usual use is about 39 MB, as at f9d45ab, and is mostly ticks, their repetitions and keep-alives.
Sending fewer of those was not tried, since they decide how soon a station notices that it is cut off.

A [later review](../review-of-changed-tests.md#second-review) restored the strict form of the test that had been eased for this bug.

## Fix

A slow peer sends half as many keep-alives on its dormant links. The mean of 12 seeds is 38.1 MB, and the largest 39.4 MB. The test is strict on five seeds. The bug stays open where most hubs censor: `TestIdleNarrowbandPeersAmongCensorsStayWithinTheirBudget` uses 42.1 MB.
