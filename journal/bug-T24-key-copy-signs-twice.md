# T24: a copy of a key file signs a second rotation

**Found by** an independent tester (a model) of rotations, revocations and the audit, by reading. **Open.**

**Symptom.** An administrator who gives a copy of the key or `.pub` file in another directory is not stopped from signing a second successor.

**Cause.** The record of signed rotations is a file beside the key.

**No fix was attempted.** A second record in the user's home directory would cover copies on one machine. Signing is offline, so nothing can cover a copy on another.

**Test.** `TestCopyOfAKeyFileRefusesASecondSuccessor`, an expected failure.
