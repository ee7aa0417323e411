# J63: repeated requests exhaust the quota of a station's only source

**Found by** a developer (a model), in the control runs of [J61](J61-catch-up-after-burst-exceeds-quota.md) on real processes.

**Symptom.** A new station with one neighbor fetched 50 orders of 60 kB that were over a minute old, on a machine with saturated processors. In 4 of 18 runs it stopped at 43 to 49 of them,
with `successor_overdue`. The quota then refills at 1.25 logs an hour.

**Cause.** Requests time out and are repeated, and the source charges each piece that it sends. In the stalled run with counters, it had served 4,142 pieces for the 2,950 that the log needs, and the quota was used up.
Whether the surplus was lost or arrived late is not established. Losses above 30% are charged in the same way.

**Fix.** A client whose catch-up from a source stalls sends it `KindQuotaRenewal`, once on a link. That allows the hourly renewal which a reconnection earns, and takes effect only when the quota runs out.
The client cannot tell a refusal from a loss, so a real reconnection would also have ended links that were only lossy.

**Test.** `TestCatchUpWithManyRepeatedRequestsFitsTheQuota` fails without the fix. It drops 60% of the large packets for 2 minutes, since jitter and delay spikes of up to 2 s did not cause the stall on the virtual network.
On real processes, with 55% of the large packets lost for 40 s, 3 of 3 catch-ups completed, and without the fix 3 of 3 stopped at 42 of 50 orders. Saturated processors were not tried again.

**Cost.** One empty message on such a link, which an older source ignores. A leech can have the renewal without reconnecting; its hourly total is unchanged.
A station that needs more than 2.5 copies of the log in an hour still waits, which is [K64](K64-second-wipe-exceeds-quota.md).

**Failed attempt.** Renewing every exhausted quota once an hour, unasked, makes that test pass too. But the leeches of `TestSubscribedRelayDrawsOnlyItsQuotaFromALeaf` and `TestClientThatRequestsEverythingRepeatedlyIsBounded`
then drew 8.7 MB (limit 6.3 MB) and 2,198 pieces (limit 1,280). They neither reconnect nor send the new message; a leech that does either can draw that much.
