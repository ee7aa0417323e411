# An uncertain order whose reason had no room

**Found** by `TestDeploymentKeepsThePromises/harsh/seed=1`, once, on a busy host: `coverage` said `uncertain (survey this order alone for the reason)`, and the checker expected `skipped`.

**Cause.** The answer was true. The station had lost its disk, and five distinct reasons took 252 of a receipt's 250 bytes. `state --survey` and the console
later gave the omitted one, `expired, but may have run: record lost`. The checker accepts `uncertain` only with a cause that the history shows, and did not ask for it.
The first guess, a certain skip that had lost its reason, was wrong: those reasons get their room first.

Reading the code showed a bug of the product beside it. The console took an uncertain result without a reason as final, although the cause may be `disk unconfirmed`, which a later receipt resolves.

**Fix.** For settled answers of `coverage`, `state` and the console, the checker surveys only the orders with omitted reasons again, requires the same state, and judges it by that reason.
The console keeps an uncertain result without a cause provisional.

**Test.** `TestOmittedReasonsAreSurveyedAgain` and `TestUncertainResultWithoutItsReasonIsSurveyedAgain`.
With a build that has room for only 125 bytes, seed 1 failed with the former checker in 56 s, and seeds 1 and 2 passed with the new one, in 258 and 181 s.

**Cost.** The console keeps surveying a station while it has such a result.
A further survey of the checker can wait 20 s for the peer's rate limit.
