# A cut-off gateway withheld the setpoints from new stations after a pause or a restart

**Found** by an independent tester (a model), on real processes. A newly enrolled pump stored the setpoint in force, but did not run it. The fix of R104 had caused it.

**Cause.** A gateway with an unchecked disk refuses registrations, and a fence counted only the heads of witnesses that had accepted one.

**Fix.** After the start's wait, the first fence of a newly enrolled device also counts a witness that has answered `StatusUnavailable`. That fence accepts any one witness, however far it lags, so an image is no worse. A recovering or capped witness still does not count.
Keeping the check across a pause was rejected: a pause may be a resumed snapshot, and a restart would still stall. So was answering the read of a device without a token, since the witness cannot tell a new device from a wiped one.

**Test.** `TestCutOffGatewayClosesOnlyTheFirstFenceOfAStation`.

**Cost.** The setpoint runs only after the start's wait of 10 s. Confirmations, and the fence of a lost disk, still wait until the gateway's disk is checked, since an image could make them run an old order.
