# A resumed snapshot repeated ephemeral keys, and kept its sessions

**Found** by a review of the code at 29166018 (by a model), which extended R260.

**Cause.** The core seeded its generator once. A detected snapshot began a start but kept all links, and the real-time clock was read only for consumers.

**Fix.** The daemon reads each ephemeral key and each key of a cell from `crypto/rand`. The simulator keeps its seeded generator, with the same stream. A forward step or missed time of over 5 s ends all links and handshakes without a packet. Only the new link whose clock has shown the gap stays, or a fast neighbor could force a start with each reconnection.
The real-time clock is read before any event, at most every 100 ms. Its first failed read after a good one also begins a start.

**What remains** of R260: the packets between the resumption and its detection reuse nonces. With a real-time clock, that is at most 100 ms. Without one, it lasts until the wall clock is stepped or the sessions fail. A gap of under 5 s, or one that the monotonic clock counts, ends no session. New keys also repeat if the kernel does not reseed, as without a generation ID of the virtual machine. Only a misuse-resistant cipher would protect those packets, which changes the wire format.

**Test.** `TestResumedSnapshotGeneratesNewEphemeralKeys`, `TestDiscardedHandshakesEstablishNoSession`, `TestDetectedSnapshotSendsNothingOnItsEarlierSessions`, `TestGapOrFailureOfTheRealTimeClockBeginsAStartWithoutAConsumer`, `TestCoreReadsItsKeysFromTheKernel`.

**Cost.** One reconnection after a suspension or a step of over 5 s. At the base of a radio cell, all its stations join again.
