# J7: a republished order was pruned before it spread

**Found by** an independent tester (a model), in the storage fixes.

**How it showed.** A returning station got 2 of 6 orders that were published again for it.

**Cause.** Storing an order again started no search for holders, so nothing protected it.

**Fix.** It starts one now. The state `republications` carries it over a restart, since the position in `publications` cannot cover an old sequence number.

**Test.** `TestRepublishedOrderIsUnconfirmedUntilItHasSpread`.

**Cost.** One state write for each change of that list. It follows the append, so a crash between the two ends the protection.
