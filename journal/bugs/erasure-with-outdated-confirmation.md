# `rotation erase` counted a revoked device if the chain was a generation ahead

**Found by** an independent tester (a model) of the trust, ceremony and audit fixes, by reading.

**Symptom.** A confirmation of generation 2 counted against a chain of generation 3, although it or the later rotation revoked its device.

**Cause.** Superseded amendments were ignored as carried over, but an old confirmation lacks the page that carries them.

**Fix.** Its revocations are verified against its own generation, and the newest rotation's page for the device must be known.

**Test.** `TestErasureCountsNoRevokedDeviceIfTheChainIsAhead`.

**Cost.** Such a confirmation may have to be made again.
