# Y32: the first order after a partition can stall at a slow gateway

**Found by.** An independent tester (a model) of the link and transfer fixes, on real processes. It is a remaining case of [Y25](bug-Y25-site-behind-slow-gateway.md), and f9d45ab has it too.

**Symptom.** Six wired stations got 30 orders, and were then cut off except for an NB-IoT gateway that does not pin them. The next order was missing after 70 s, and they reported `not_current`.
That showed in 2 of 3 runs, and in 1 of 9 without earlier orders.

**Cause,** by reading and from a simulated trace. The fix of Y25 needs a first delivery by the gateway. Until then no station subscribes, so the gateway offers nothing, and only a checkpoint or a digest reveals the order.
Why no checkpoint did so on real processes is unknown.

**Test.** `TestFirstOrderAfterAPartitionCrossesASlowGateway` is the expected failure. Its stations ignore checkpoints, so it shows the missing offer and not the whole case.
It also fails without earlier orders. With checkpoints, over 200 simulated runs met the deadline.

## Why it stays open

No fix has been attempted, and nothing shows that none exists. It was found too late for an independent test of a fix.

With the stations pinned at the gateway, 20 orders met the deadline in one simulated run.
