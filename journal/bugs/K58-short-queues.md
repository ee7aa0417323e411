# K58: a queue that is shorter than the jitter delays bodies

- **Found by** the developers (models), in simulations; see [short-queues.md](../short-queues.md), which has the earlier attempts.
- **Symptom.** At a9935ea, 10 stations at 103 kbit/s with a queue of 110 ms miss 1, 2, 0 and 1 deadlines on 4 seeds (simulated).
- **Cause.** Packets that arrive together are dropped, which looks like random loss.
- **Test.** `TestQueueShorterThanTheJitterDelaysNoOrder`.
- **Second cause, fixed.** The queue passed only one or two packets of each uplink train. Three such trains gave no sample, but refuted the stated 50 kbit/s,
  and the estimate fell to 9 kbit/s, which throttled the requests. They now refute an uplink only together with heavy loss on all links.
- **Gain** (simulated, 100 seeds). From 151 misses on 78 seeds to 8 on 6. With rates overstated 3.2 times, from 146 on 73 to 10 on 10.
- **Cost.** Behind such a queue, an overstated uplink stays unverified at its stated rate until traffic overloads it.
- **Test of the fix.** `TestTrainsThatAShortQueueDropsDoNotThrottleRequests`; 15 of its 20 seeds miss without it.

## Why it stays open

Failed attempt: at most two pieces in each request while under 70% arrive, so that fewer arrive together. On 40 seeds, that alone raised the misses from 67 to 208,
since it needs more requests. With a draft of the fix above it gave 0 instead of 6, on 4 seeds. It was not kept: that is near the spread, and it triples the misses
wherever the uplink limits the requests. It deserves a trial on more seeds and links.
