# A setpoint of the former group ended a command for the station (B2702)

**Found** by an independent tester (a model), on real processes, in a review of the fixes since 29166018. The station returned to a backlog with its new certificate, a command by name, and a later setpoint of its former group. It ran neither order.

**Cause.** The skip of B1205 was made final for each stored successor just before the certificate took effect, whenever that successor was issued.

**Fix.** A successor whose target is in doubt ends a command only if it was issued before the certificate order. Recording no skip while a certificate is pending was rejected: a command that was cancelled before the move would run.

**Test.** `TestSuccessorOfAGroupEndsACommandOnlyIfItPrecedesThePendingDeparture`.
