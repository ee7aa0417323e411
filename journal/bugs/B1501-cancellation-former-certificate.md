# A cancellation moved a station to another group's setpoint

**Found by** an independent tester (a model).

**Symptom.** A station of north was enrolled again for south, and still used its old certificate. The cancellation of its order repeated south's setpoint.

**Cause.** The canceller knew only each device's newest certificate.

**Fix.** `Audience.MayOverlap` considers former certificates. A setpoint is repeated at a device only if it addresses it under each of them. The same condition decides whether an order is already superseded.

**Test.** `TestCancellationConsidersEachCertificateAndGroupOfADevice`.

**Cost.** The roster does not say which certificate is installed, so a device that has changed its groups gets more tombstones for good.
