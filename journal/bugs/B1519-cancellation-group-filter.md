# A cancellation ran a setpoint that a consumer had ignored

**Found by** an independent tester (a model).

**Symptom.** A device was in north and south, and its consumer obeyed north. The cancellation of an order for the device repeated south's setpoint.

**Cause.** The repeated payload gets the cancelled order's targets, and an order for a device passes every group filter.

**Fix.** A group's setpoint is repeated at a device only if it names all the device's groups. Comparing only the groups' setpoints is not enough: if north has none, that consumer must get none.

**Test.** `TestCancellationConsidersEachCertificateAndGroupOfADevice`.

**Cost.** A device in several groups gets a tombstone, with the reason, although most consumers have no filter. The drafting peer cannot know that.
