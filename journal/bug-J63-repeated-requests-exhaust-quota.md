# J63: repeated requests exhaust the quota of a station's only source

**Found by** a developer (a model), in the control runs of [J61](bug-J61-catch-up-after-burst-exceeds-quota.md) on real processes.

**Symptom.** A new station with one neighbor fetched 50 orders of 60 kB that were over a minute old, on a machine with saturated processors. In 4 of 18 runs it stopped at 43 to 49 of them,
with `successor_overdue`. The quota then refills at 1.25 logs an hour.

**Cause.** Requests time out and are repeated, and the source charges each piece that it sends. In the stalled run with counters, it had served 4,142 pieces for the 2,950 that the log needs, and the quota was used up.
Whether the surplus was lost or arrived late is not established. Losses above 30% are charged in the same way.

**Test.** `TestCatchUpWithManyRepeatedRequestsFitsTheQuota` is the expected failure. It drops 60% of the large packets for 2 minutes, since jitter and delay spikes of up to 2 s did not cause the stall on the virtual network.

## Why it stays open

Failed attempt: renewing every exhausted quota once an hour makes that test pass. But the leeches of `TestSubscribedRelayDrawsOnlyItsQuotaFromALeaf` and `TestClientThatRequestsEverythingRepeatedlyIsBounded`
then drew 8.7 MB (limit 6.3 MB) and 2,198 pieces (limit 1,280). A reconnection already earns that renewal, so a station that reconnects to a source which refuses it might close the gap; that was not tried.
