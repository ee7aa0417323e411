# M43: interrupted fetches use up a station's three downloads

**Found by** an independent tester (a model) of the refetch fixes, on real processes. It is a regression of [Q29](Q29-pruned-setpoint-behind-capped-gateway.md)'s fix.

**Symptom.** A station restarted five times while its capped gateway fetched a setpoint for it over 20 kbit/s. The gateway then fetched nothing for the rest of the hour.

**Cause.** A request ended with its link. That cancelled the transfer, and counted as a whole download. Conversely, a request that never ended was never counted, which the tester noted as a lead.

**Fix.** Requests belong to the client's serial number and outlast its link. A download that has begun is completed, and is counted when the order arrives. So there are no partial downloads to count.

**Tests.** `TestRestartsOfAClientDoNotUseUpItsDownloads` and `TestRequestThatNeverEndsCausesOnlyAFewDownloads`.

**Cost.** A gateway completes a download that its client no longer needs. A client that takes none of its orders for 10 minutes has them fetched in turns, and may then wait for the end of the hour.
