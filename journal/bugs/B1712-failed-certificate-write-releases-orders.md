# A failed write of a certificate released the former group's orders

**Found** by a reviewer (a model), by reading 29166018. A body that was over 10 s late did the same.

**Cause.** The hold covered all orders, so it had to end at the first error or timeout.

**Fix.** After that, the hold continues for the orders that target the station only by groups which the certificate may remove.

**Test.** `TestFailedWriteOfACertificateReleasesNoOrderOfAFormerGroup`, `TestStartWaitsABoundedTimeForTheBodyOfAKnownCertificate`.

**Cost.** While the certificate's order cannot be read, the orders of all groups wait.
