# O6: after an upgrade, stations kept no neighbor

- **Found by** an independent tester (a model) of backup, restore and upgrade.
- **Symptom.** Most stations of a small fleet opened and closed links several times a second, and reported `no_neighbors`.
- **Cause.** The registries listed every peer as public, but an upgraded peer did not yet know that it was. The dialer closed each link for that contradiction.
  The witnesses were no candidates, because their samples were large enough.
- **Fix.** A peer that lacks links keeps one whose certificate allows the listed stratum, and counts it in the actual one.
  An isolated peer whose samples have failed twice also takes the bootstrap peer itself, which connects a station that can reach nothing else.
- **Wrong guess.** The first version applied to any peer with fewer than four chosen links. `TestServedSlowStationFetchesNothingFromItsWitnesses` failed, and its trace showed a peer with seven neighbors using the exception.
- **Test.** `TestPeerWithOnlyOutdatedDescriptorsKeepsANeighbor` and `TestPeerThatReachesOnlyABootstrapPeerBecomesItsNeighbor`.
- **Cost.** Bootstrap peers get the stations that reach no other relay as neighbors.
