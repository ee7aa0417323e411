# A bundle ran an order of a group that it removed the station from

**Found** by an independent tester (a model), on real processes of 29166018. B2405 is the converse: it changed the groups before the order of the new group was stored, and a superseded setpoint ran.

**Cause.** The certificate order was sorted among the setpoints.

**Fix.** A bundle is stored in [three phases](B2705-sequence-of-a-bundle-with-a-certificate.md). A pending certificate holds the orders of the groups that it removes, and a join holds older orders until the heads are known. `courier apply` ends that wait once it has stored a whole bundle that covers the new groups, which a bundle now states.

**Test.** `TestCarriedCertificateTakesEffectWithTheWholeBundle` ([a transaction](../bundle-transaction.md) has replaced this fix), `TestBundleMovesAStationToAnotherGroupWithoutRunningASupersededOrder`.
