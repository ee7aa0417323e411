# Y31: an overstated uplink with a short queue is not corrected

**Found by.** An independent tester (a model) of the link and transfer fixes, on real processes. It is a regression from the partial fix of [K58](bug-K58-short-queues.md).

**Symptom.** Stations were enrolled with 2000 kbit/s, and had an uplink of 20 kbit/s with a short queue. Of their orders of 16 KiB, 7 of 16 were late, against 0 of 16 before. In the worst run, their orders reached wired peers in 31 to 45 s, and each sent 1.1 to 1.6 MB.
Before that fix: 12 to 14 s, and under 0.1 MB. Public stations at 30 kbit/s stayed relays until a burst overloaded them.

**Cause.** The queue drops most of each train. Since that fix, trains without a sample refute a stated uplink only together with heavy loss on all links.

**Test.** `TestOverstatedUplinkWithAShortQueuePublishesInTime` is the expected failure. It misses on 3 of its 4 seeds, on none with a queue of 2 s, and on none with the link changes of that commit reverted.

## Why it stays open

No fix has been attempted, and nothing shows that none exists. It was found too late for an independent test of a fix.

The fix of K58 was kept, because K58 was judged worse. It delayed orders to correctly enrolled stations on 78 of 100 seeds (simulated).
Y31 needs an enrolled rate far above the real one, and the late orders that were seen were large ones from that station. The smallest ratio that causes it is unknown.
