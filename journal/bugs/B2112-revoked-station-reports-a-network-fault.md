# A station that was off when it was revoked reported only faults of the network

**Found** by an independent tester (a model), on real processes of 29166018.

**Cause.** Only an open link carried the revocation. A refused handshake was not reported.

**Fix.** A peer without any link reports `certificate_refused` with the witnesses that have refused its handshake. A refusal is not authenticated, so nothing else depends on it, and the message does not claim a revocation.

**Test.** `TestStationThatWasRevokedWhileItWasOffReportsTheRefusal`.
