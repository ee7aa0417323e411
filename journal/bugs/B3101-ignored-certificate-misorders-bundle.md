# An ignored certificate order made a bundle run a superseded setpoint

**Found** by an independent tester (a model), on real processes. A station that an order and then `device install` had moved went half, open, close.

**Cause.** Consumers ran while the bundle was being stored, in phases that were derived from a certificate which the station ignores.

**Fix.** A bundle is now [one transaction](../bundle-transaction.md), which also states the cost.

**Test.** `TestConsumerGetsNoPartOfABundle`.
