# G6: `rotation erase` succeeded while a locked agent kept the key

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After the unlock, the erased key still signed.

**Cause.** Every failure to find the key counted as its absence, and a locked agent lists no keys.

**Fix.** An agent that lists nothing is asked to remove everything, which only a locked one refuses. Other errors stop the erasure too, and a key that is loaded with a certificate is removed. Without an agent, the command says so.

**Test.** `TestRemovalLeavesNoUsableKeyInTheAgent`.

**Cost.** A locked agent must be unlocked or stopped first.
