# B2804: a restart or a short outage in a batch skipped commands

**Found by.** An independent tester (a model) of side paths, on real daemons.

**Symptom.** Of 120 commands for one subject, 2 to 7 were `overtaken` at each station that restarted, and 6 to 18 after an outage of 14 s.

**Cause.** The missing signed predecessors were kept only in memory, and the wait for one ran out while no link could supply it.
The test showed a third cause: once the predecessor's header was known, the wait counted from the command's own arrival again, and so ended before the body was stored.

**Fix.** Each gap has an entry `g/ID` in the journal. A gap without progress for 4 s probes the links. If none answers within 2 s, the wait restarts until one does, for at most 2 minutes. A filled gap leaves 10 s for the body.

Judging an outage without a probe was rejected, since an idle link is as silent as a failed one. Stations of a radio cell do not probe, since 80 probes and answers would take seconds of air time in each batch. That was estimated, not measured.

**Test.** `TestCommandWaitsForItsPredecessorAfterARestart`, `TestOutageDoesNotEndTheWaitForAPredecessor` and `TestOutageAfterARestartDoesNotEndTheWaitForAPredecessor` fail without the fix. `TestCommandWithoutItsPredecessorRunsInALongOutage` bounds the wait.

**Cost.** Two journal writes for each gap, and one probe of each link for a stalled one. In an outage, a stored command whose predecessor is missing runs up to 130 s late, instead of 10 s.

**Limits.** A longer outage, a fade in a cell, or an outage in which another neighbor still answers can still let a command overtake, which is reported. None of these was tried.

[One wait for a signed predecessor](../signed-predecessors.md) has since replaced the rules for the end of this wait.
