# Y34: a slow leaf that has published uploads later orders

**Found by.** An independent tester (a model) of the link and transfer fixes, on real processes. It is a regression from the fix of [Y25](Y25-site-behind-slow-gateway.md).

**Symptom.** A metered NB-IoT leaf published orders. For the next 20 orders from elsewhere, it sent 22 to 23 kB instead of 6 to 8 kB. That showed in 2 of 5 runs.

**Cause.** `reportFirstDelivery` took a requested order that is at least 2 s old as evidence that the leaf is upstream. On a slow link, the leaf's own orders can be that old.
The relay then stayed subscribed for 64 orders.

**Fix.** Only the leaf knows whose order it was. The relay reports each delivery that it counts, and the leaf answers a report of its own order with the new message `0x37`, which withdraws it.
Earlier releases ignore the message, so both ends need the fix.

**Test.** `TestSlowLeafUploadsNoMoreAfterItsOwnPublications`, which fails without the fix. It bounds the bytes of each seed, and allows no uploaded envelope. On real processes, the leaf sent 6.3 kB before its publications and 6.7 kB after (one run).

**Cost.** Two short messages for each such publication, and a subscription that lasts about a round trip.

**Review of the changed tests,** by an independent reviewer (a model). The test again has its original bound for each seed, and also forbids uploaded envelopes. It is not weaker.
