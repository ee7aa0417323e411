# T24: a copy of a key file signs a second rotation

**Found by** an independent tester (a model) of rotations, revocations and the audit, by reading. **Fixed within one account; open across machines.**

**Symptom.** An administrator who gives a copy of the key or `.pub` file in another directory is not stopped from signing a second successor.

**Cause.** The record of signed rotations is a file beside the key.

**Fix.** `sign` and `rotation abandon` also keep a history in the user's configuration directory, named after the public key. Either history prevents a second successor.
Without a home directory they warn, so that a read-only signing machine still works.

**Test.** The script `rotation_copied_key`. `TestCopyOfAKeyFileRefusesASecondSuccessor` is the expected failure for two machines.

**Cost.** One more file for each key. Deleting `KEY.rotations.json` no longer resets the guard.

## Why it stays open

Proof: signing is offline. On another machine, a copy that was made before the first signature is byte for byte a key that has signed nothing, with the same chain file and draft.
`sign` must accept the draft in one history and refuse it in the other, and its input is the same.
