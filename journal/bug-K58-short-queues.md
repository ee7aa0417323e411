# K58: a queue that is shorter than the jitter delays bodies

- **Found by** the developers (models), in simulations; see [short-queues.md](short-queues.md), which has the earlier attempts.
- **Symptom.** At a9935ea, 10 stations at 103 kbit/s with a queue of 110 ms miss 1, 2, 0 and 1 deadlines on 4 seeds (simulated).
- **Cause.** Packets that arrive together are dropped, which looks like random loss.
- **State.** Open. No further fix was tried.
- **Test.** `TestQueueShorterThanTheJitterDelaysNoOrder`.
