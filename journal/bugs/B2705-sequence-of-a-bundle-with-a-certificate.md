# A bundle with a certificate ran a withheld or superseded setpoint

**Found** by an independent tester (a model), on real processes, in a review of the fixes since 29166018. In B2705, the new group's command was stored after the setpoint that it withholds. In B2709, a regression of the first fix of B2401, a certificate that only removed a group went before the remaining group's order.

**Cause.** A certificate changes at once which orders count. Storing it first or by its rank is wrong for some orders either way.

**Fix.** A bundle is stored in three phases: the orders that do not target the station yet, and those that count both before and after and that no gained order outranks; then the system orders; then the rest.

**Test.** `TestCarriedCertificateTakesEffectWithTheWholeBundle` ([a transaction](../bundle-transaction.md) has replaced this fix).
