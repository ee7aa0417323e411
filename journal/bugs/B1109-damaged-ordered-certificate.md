# A flipped bit in `ordered-certificate` skipped a command

**Found** by an independent tester (a model), on real processes of 29166018. The station started in its installed groups, and fenced twice.

**Cause.** The file had one copy.

**Fix.** Both system orders have a second copy, which replaces a damaged or unreadable first one. Each start repairs the other.

**Test.** `TestSystemOrderSurvivesTheDamageOfEitherCopy`.

**Cost.** One more synced file for each system order.
