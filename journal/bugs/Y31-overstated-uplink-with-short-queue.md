# Y31: an overstated uplink with a short queue is not corrected

**Found by.** An independent tester (a model) of the link and transfer fixes, on real processes. It is a regression from the partial fix of [K58](K58-short-queues.md).

**Symptom.** Stations were enrolled with 2000 kbit/s, and had an uplink of 20 kbit/s with a short queue. Of their orders of 16 KiB, 7 of 16 were late, against 0 of 16 before. In the worst run, their orders reached wired peers in 31 to 45 s, and each sent 1.1 to 1.6 MB.
Before that fix: 12 to 14 s, and under 0.1 MB. Public stations at 30 kbit/s stayed relays until a burst overloaded them.

**Cause.** The queue drops most of each train. Since that fix, trains without a sample refute a stated uplink only together with heavy loss on all links.

**Fix.** After such a train, the next is paced at the guessed rate. A queue passes that if the rate is right, whatever the jitter. From the second one that loses two thirds of its echoes,
each divides the rate by 3, until a train is short enough to give a sample. Heavy loss now also lets a train go ahead of a slow leaf's own upload.

**Test.** `TestOverstatedUplinkWithAShortQueuePublishesInTime`. On real processes, the tester's four orders took 11 to 14 s.

| Failed seeds (simulated) | Before | After |
|---|---|---|
| Rate overstated 100 times | 3 of 4 | 1 of 100 |
| 10 times | 7 of 40 | 1 of 100 |
| K58's fleet | 5 of 100 | 3 of 100 |
| K58's fleet, overstated 3.2 times | 4 of 100 | 6 of 100 |

In the two remaining seeds of the first rows, the rate had been corrected before the publication.

**Cost.** The correction takes 6 to 8 trains, about 40 kB and 30 s.

**Wrong guesses.** Falling to the lower bound after two paced trains brought back K58 at 3.2 times the rate, on 8 of 40 seeds. Taking a paced train that passes as a verification left a rate of 74 kbit/s
on a link of 20, because the queue held half of that short train.

**Review of the changed test,** by an independent reviewer (a model), by reading only. It allows 2 late seeds of 20, which the bug (3 of 4) far exceeds, so it detects a regression.
The remaining 1 seed in 100 had no known issue. It is now named in the row of K58, since it has a short queue and a correct rate; its cause was not traced.
