# V11: after 257 deleted names, a new name skipped valid commands

- **Found by** an independent tester (a model) of limits and aging.
- **Symptom.** A command was skipped as recovered although nothing had been lost.
- **Cause.** At the limit, all tombstones merged into a position for every name.
- **Fix.** Only the lowest is evicted, and it only raises attempts. The set of K13 prevents repetitions exactly. From a lead: a tombstone no longer covers held
  or queued commands.
- **Test.** `TestTombstoneLimitNeitherSkipsNorRepeatsCommand` and `TestDeletedNameGetsCommandThatWasHeldAtItsDeletion`. They fail at f9d45ab.
- **Cost.** After an eviction, orders that old start at attempt 2 for every new name.
