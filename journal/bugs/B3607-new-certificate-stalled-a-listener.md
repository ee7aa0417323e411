# B3607: a listener with a new certificate ran its missed orders minutes late (reduced, still open)

**Found by** an independent tester (a model), on real daemons.

**Symptom.** A station had missed 101 orders and its new certificate. It had not run the oldest order after 190 s, against 54 s without the certificate.

**Cause.** The certificate ends the station's use of the key in the middle of the replay. It then drew its dial over the window of the whole cell.

**Fix.** It dials within 3 s. Simulated without loss, the oldest order ran after 59 to 232 s before (6 seeds) and after 93 to 99 s now (12 seeds), against 53 to 56 s without a certificate. The cause of the remaining 40 s is not established.

**Test.** `TestListenerWithANewCertificateRunsItsMissedOrdersWithinTwoMinutes`. Without the fix, two of its seeds took 126 and 232 s. `TestNewCertificateDoesNotDelayTheMissedOrdersOfARadioStation` is an expected failure.

**Cost.** Listeners that all get certificates at once dial at once. The existing limit on the load of dials applies to them.
