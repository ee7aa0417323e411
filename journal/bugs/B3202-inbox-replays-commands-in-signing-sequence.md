# Inboxes sent two commands to a returning console in the sequence of their signatures

**Found** by an independent tester (a model), on real processes. The fix of B3007 had left it, and 29166018 happens to run both.

**Symptom.** The lower command was published second, and never ran.

**Cause.** An inbox deferred an order only for a proposal that supersedes it, which was a narrower copy of the console's rule.

**Fix.** It uses the console's `CompareSequence`.

**Test.** `TestInboxSendsCommandsToAConsoleByRank`.

**Cost.** Two batches that each must precede the other wait for the first console's peer.
