# K62: a partitioned station knows no relay of its side (open)

- **Found by** the simulator (`overlay-sampling.md`).
- **Symptom.** A station behind symmetric NAT stays without a link, although a public relay is on its side of the partition.
- **Cause.** Its address book is a sample, and no bootstrap peer is in reach.
- **Not retested.** The delay with which a metered peer notices a quiet partition.
- **Test.** `TestPartitionedStationFindsTheOnlyRelayOfItsSide`, an expected failure.

## Why it stays open

Proof: a symmetric NAT passes only packets from an address to which the station has sent. So the first packet must be the station's, and needs the relay's address.
Take two histories that differ only in that address, in which the relay joins too late before the partition for any message to reach the station. The station has received the same packets in both, yet must dial different addresses.
A larger address book only makes the case rarer. A station that still reaches a bootstrap peer links to it; see O6.
