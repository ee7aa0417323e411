# A bundle ran a command that was superseded before a move

**Found** by an independent tester (a model), on real processes. The bundle had the command, its successor for the present group, and a certificate.

**Cause.** The phases stored the command first, and its successor after the certificate.

**Fix.** A bundle is now [one transaction](../bundle-transaction.md), which also states the cost.

**Test.** `TestCarriedCertificateTakesEffectWithTheWholeBundle`.
