# Z12: a second postdated order started no request for discounts

**Found by.** An independent tester (a model) of the third fixes of ranking and consumers. It is a regression from the fix of I2 to I7.

**Symptom.** A station had seen one postdated order, and then caught up on another and its correction. It skipped the correction.

**Cause.** Witnesses state discounts only in a clock round, which `highestDoubted` and `minDoubtInterval` suppressed. The station dated the order by its own arrival.

**Fix.** `requestDiscounts` starts one round for each issue time that most of the clocks call postdated, unless one is running. A replayed header starts none.

**Failed attempt.** Requiring three lagging clocks did not work: the test's station had only one witness sample after its outage.

**Test.** `TestSecondPostdatedOrderRequestsTheStatedDiscounts` fails without the fix in both cases.

**Cost.** Each postdated order can start a round. While the witnesses do not answer, its subject and the orders that can expire wait 10 to 20 s each time.
