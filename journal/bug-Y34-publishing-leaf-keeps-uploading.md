# Y34: a slow leaf that has published uploads later orders

**Found by.** An independent tester (a model) of the link and transfer fixes, on real processes. It is a regression from the fix of [Y25](bug-Y25-site-behind-slow-gateway.md).

**Symptom.** A metered NB-IoT leaf published orders. For the next 20 orders from elsewhere, it sent 22 to 23 kB instead of 6 to 8 kB. That showed in 2 of 5 runs.

**Cause,** by reading. `reportFirstDelivery` takes a requested order that is at least 2 s old as evidence that the leaf is upstream. On a slow link, the leaf's own orders can be that old.
The relay then stays subscribed for 64 orders.

**Test.** `TestSlowLeafUploadsNoMoreAfterItsOwnPublications` is the expected failure. It shows on 2 of its 8 seeds, and on none with the fix of Y25 reverted.

## Why it stays open

No fix has been attempted, and nothing shows that none exists. It was found too late for an independent test of a fix.

The fix of Y25 was kept, because Y25 was worse: a whole site got its orders minutes late. Y34 costs under 1 kB for each order of 600 bytes, and was not seen to make one late.
