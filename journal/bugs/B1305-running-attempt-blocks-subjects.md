# A setpoint that was offered again during its attempt blocked every other subject

**Found by** an independent tester (a model) of the bridges.

**Symptom.** After a crash or a wipe of the daemon, the bridge took no order until a slow valve had arrived.

**Cause.** The loop waited for that attempt. And after a crash, the 64 reservations counted as running attempts, so the real one was refused and interrupted.

**Fix.** The loop passes the subject as busy, and only running attempts count for the limit.

**Test.** `TestSetpointThatIsOfferedAgainDuringItsAttemptBlocksNoOtherSubject` and `TestReservationsOfACrashLeaveRoomForARunningAttempt`.

**Cost.** The repetition starts up to 1 s after that attempt's end.
