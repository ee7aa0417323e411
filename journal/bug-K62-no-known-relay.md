# K62: a partitioned station knows no relay of its side (open)

- **Found by** the simulator (`overlay-sampling.md`).
- **Symptom.** A station behind symmetric NAT stays without a link, although a public relay is on its side of the partition.
- **Cause.** Its address book is a sample, and no bootstrap peer is in reach.
- **Why it stays.** Nobody can dial the station, and it cannot learn an address without a link. A larger book would only make the case rarer, since a relay can join after the station's last query.
  A station that still reaches a bootstrap peer now links to it; see O6.
- **Not retested.** The delay with which a metered peer notices a quiet partition.
- **Test.** `TestPartitionedStationFindsTheOnlyRelayOfItsSide`, an expected failure.
