# B2006: a radio station did not reconcile with a pinned peer

**Found by.** An independent tester (a model) of radio cells and tunnels, on real daemons.

**Symptom.** A valve behind a radio station, on a /30 subnet, never got a setpoint that it had missed.

**Cause.** Every link outside a searched LAN counted as radio, on which a station drops digests.

**Fix.** The site now includes every subnet of the host but the radio's, and the pinned peers that are not witnesses.

**Test.** `TestCellStationReconcilesWithPeersOfItsSite`, which fails without the fix, and `TestSiteOfAStationHasEverySubnetButThatOfItsRadio`.

**Cost.** A peer that a station pins across the radio takes air time for digests.
