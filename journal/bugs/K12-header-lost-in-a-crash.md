# K12: a crash forgets a header that was just verified (open)

**Found by.** The list of known bugs, from the exemption in the simulator's rule `stale`.

**Symptom.** After the crash, a consumer can get the earlier order.

**Cause.** Verifying and saving are not atomic.

**Fix.** Two cases were avoidable. An orderly stop dropped the headers that waited behind another save or its rate limit; it now saves them.
An order that was accepted after its successor's header, but before its body, preceded it in one append, which a power cut could tear. It now waits until the header
or the successor is on disk. That can put it after the successor in the log.

**Tests.** `TestShutdownSavesEveryVerifiedHeader` and `TestNoPrefixOfAnAppendHasAnOrderWithoutItsKnownSuccessor`. `TestVerifiedHeaderSurvivesAnImmediateCrash` is an expected failure.

## Why it stays open

Proof: take a station with the earlier order in its log. In one history it crashes just before the header's packet, and in the other just after verifying it, before any sync
can end. Both leave the same disk, and the same answers at every other peer. The first demands that the consumer gets the order even if no peer is in reach, and the second
that it does not. Saving before the verification only moves that instant, and lets any neighbor cause writes.
