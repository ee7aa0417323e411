# I1: `publish` called a command expired that stations executed

**Found by.** An independent tester (a model) of the second clock and trust fixes.

**Symptom.** After an order at +1 h, `publish` exited with 6 for a valid command and advised a new one, which would run it twice.

**Cause.** The entry peer knew two clocks, too few to outweigh that issue time, and reported its verdict as the fleet's. Stations knew three.

**Fix.** `publish` reports no expiry while most clocks are within the order's lifetime. Letting two clocks decide for consumers too was rejected: if they are slow alike, an expired command runs.

**Test.** `TestPublishCallsNoCommandExpiredThatTheClocksCallValid`.

**Cost.** A station with two clocks still skips and reports the command (L4), and `publish` no longer hints at that.
