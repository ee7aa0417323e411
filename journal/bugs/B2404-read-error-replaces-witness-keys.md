# One read error admitted another device as a named witness

**Found** by an independent tester (a model), on real processes of 29166018. The daemon then overwrote the intact file `witnesses`.

**Cause.** `loadKeptStates` only logged the error, so the core began with no keys.

**Fix.** The daemon keeps `witnesses.copy`, which serves only after a read error. If neither is readable, it refuses to start, as it does for its own key. That costs availability on a disk with two bad sectors.

**Test.** `TestWitnessKeysSurviveAReadErrorButNotADeletion`.
