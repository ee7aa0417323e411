# T12: `sign` showed a departing administrator's key as another's current key

**Found by** an independent tester (a model) of rotations, revocations and the audit.

**Symptom.** With `--admin d=e1.pub`, the review said that d keeps the current key. Afterwards e signed as d.

**Cause.** A carried key was matched without its name.

**Fix.** `rotation create` and `sign` refuse a key that passes between two outgoing administrators. Under a new name, the review shows the key's former owner. Peers' rules are unchanged, because a stricter rule would invalidate existing chains.

**Test.** The script `rotation_moved_key`.

**Cost.** None.
