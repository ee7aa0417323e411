# S10: a publisher that was lost in mid-transfer left the fleet not synchronized

- **Found by** an independent tester (a model) of the data path.
- **Symptom.** All logs were equal, but the peers had `missing_count` 1 for over 200 s, and a recovery did not end.
- **Cause.** A verified header counted as missing until 128 requests had failed. The checkpoint service also recorded a witness as a holder of the body
  merely because that witness had issued a later proof.
- **Fix.** A body that neither a neighbor nor a checkpoint claims is given up after 30 s and 12 attempts. A witness counts as a holder only if its checkpoint
  names the order or counts more than this peer holds. Giving up now always restarts the comparisons that had counted the order as known, and a tick no
  longer renews a proof whose headers the peer has since dropped. A targeted station still reports `successor_overdue`, since it skips the predecessor.
- **Tests.** `TestHeadersWithoutBodiesAreGivenUpUntilTheirPublisherReturns`, which fails without the fix. `TestPeerThatGetsNoBodyOfAWitnessedOrderIsNeverSynchronized`
  guards against the opposite error.
