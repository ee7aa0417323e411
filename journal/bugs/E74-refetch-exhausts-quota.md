# E74: a catch-up of large orders behind a capped gateway exhausted the station's quota

**Found by** an independent tester (a model) of the core, on real processes.

**Symptom.** A station that had missed 300 orders of 60 kB stopped at 67.

**Cause.** The quota covers what the gateway holds, which is about its cap. The refund for a refetched order covered its payload, but no proofs, spare pieces or repetitions.
A second station that found the order by a comparison got no refund at all.

**Fix.** After each such download, every identity may draw twice the size of that order, and of no other, outside its quota (`transfer/refetched.go`). That replaces the refund.

**Test.** `TestBacklogOfManyQuotasReachesEveryClientOfACappedGateway`.

**Cost.** A hostile client can draw each order that the gateway fetches again twice instead of once, also if another client has asked for it. The limit of three downloads an hour for each identity and order remains.
