# Starts timed out after a power cut of the whole fleet

**Found** in a run of `blackout-drill` on 20,000 real processes at 44cd34af: 31% of the starts timed out, against 0.1% in the simulator.

**Cause.** The witnesses lost power too, and each one's check of its own disk waited behind the stations that depend on it. The simulator charged a seventh of a datagram's real cost. The lab's real witnesses read one datagram for each flush, and saw no backlog.

**Fix.** A witness answers its own witnesses first, and sheds datagrams from 0.75 s of backlog. Both runners now model it as it is. See [saturated witnesses](../saturated-witnesses.md). The missed deadlines of that run on slow links have other causes too.

**Test.** `TestWitnessesThatRestartWithTheFleetConfirmItInTime`, `TestOwnWitnessPrecedesEveryQueueUnlessItsRequestIsForged`.

**Cost.** A witness with a backlog of over 0.75 s loses two in three datagrams until that has drained.
