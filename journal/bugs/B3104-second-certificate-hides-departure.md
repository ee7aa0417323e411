# A second certificate order hid the time of a departure

**Found** by an independent tester (a model), on real processes. A station that was off was moved twice. Its former group's setpoint from between the moves ended a command by name, and neither ran.

**Cause.** The departure was dated by the highest certificate order alone.

**Fix.** The station reads up to 16 superseded certificates above the applied one before it applies the highest, and judges a successor by the groups at its issue time. A bundle now has those certificates too.
Dating the departure by the earliest certificate would have been shorter, but runs a cancelled command if that certificate keeps the group. An order that is unknown or unreadable by then leaves the command skipped, and reported. The cost is one read for each superseded certificate.

**Test.** `TestSkippedCertificateDecidesWhetherASuccessorEndsACommand`, `TestBundleHasTheSupersededCertificatesOfAStation`.
