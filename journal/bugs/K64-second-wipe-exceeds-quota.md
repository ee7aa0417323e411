# K64: a device that was wiped twice in an hour waited for its quota

- **Found by** the project's own tests. An independent tester (a model) reproduced it among the known bugs.
- **Symptom.** The second catch-up had 2 to 20 of 60 orders after 150 s.
- **Cause.** The quota of 1.25 copies of the log outlasts a reconnection, and refills in an hour.
- **Fix.** A reconnection renews the quota, once an hour.
- **Test.** `TestSecondCatchUpInAnHourFitsTheQuota`, which fails without the fix. `TestReconnectingDoesNotResetTheQuota` asserted the bug; its limits now apply from the renewal on.
- **Cost.** A leech can draw twice as much.
- **Open.** A third wipe in the hour still waits. `TestThirdCatchUpInAnHourFitsTheQuota` is the expected failure.

## Why it stays open

Proof: a leech can run the honest program and delete its log after each catch-up. It then sends exactly the packets of a station that loses its disk that often.
`TestReconnectingDoesNotResetTheQuota` is such a leech, and demands that its third copy in an hour is refused; the test above demands that it is served.
No server can satisfy both, and allowing N copies moves the conflict to copy N+1. Without any quota, each enrolled identity could keep its neighbors' uplinks full.

## The surplus

The two clients cannot be told apart, but the harm of serving both can be bounded. Beyond its quota, a new link may draw one more quota if the server has pinned the client or shares its LAN.
An unmetered server also does so for other clients, from one surplus of a quota in 80 s that they all share, and only while no fast client within its quota waits.
A leech that keeps one link is stopped as before. `TestRepeatedCatchUpsFitTheQuota` has 8 wipes in a row, of which the third failed before.

`TestReconnectingDoesNotResetTheQuota` keeps its limit for a metered server, and bounds three leeches together at an unmetered one. The bug stays open for a metered neighbor that has not pinned the station:
`TestRepeatedCatchUpsFromAMeteredNeighborFitTheQuota`. A leech can also take the surplus from a station that is beyond its own quota.

**Metered sources.** The scheduler took a metered leaf whenever the windows of the relays were full. Catch-up now waits for an unmetered neighbor that is as fast and delivers.
Of a catch-up of 3.3 MB, the leaf sent 18 kB instead of 559 kB (simulated).

**Heads.** The budgets for pages of heads belonged to a link, and each page allowed a request for the header of each head. In `regional-rejoin` at scale 0.05, leeches drew 3.05 MB from each LTE-M leaf that way.
The relays outside a metered peer's LAN now share one budget, which leaves 0.6 MB; without such requests it is 0.25 MB (simulated). They also take a quarter of that scenario's CPU time.
