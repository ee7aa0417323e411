# One new order erased 96 of 100 results

**Found** by an independent tester (a model), on real processes of 29166018. `state --survey` showed them as `unconfirmed` at a silent station.

**Cause.** Each reader decoded the checksum anew, at only two sequence numbers.

**Fix.** The peer decodes it once into the [record of results](../record-of-results.md), and tries every sequence number.

**Test.** `TestLaterOrderKeepsTheResultsOfHeadsThatArrivedOutOfRank`.
