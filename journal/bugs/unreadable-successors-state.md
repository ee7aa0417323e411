# An unreadable `successors` state counted as empty

**Found by** an independent tester (a model), as a lead of the design review. It was confirmed at the store, and not run on real processes.

**How it showed.** With both copies unreadable, the peer started in the same epoch without the headers that supersede entries of its log. A consumer that had not passed such an entry would get it.

**Cause.** That state counted as one that the network rebuilds, but nothing held consumers until then.

**Fix.** Its damage starts a recovery, and any other read error fails the start, as for a critical state. It was not made critical, because a store that was restored under the previous release may still have a copy of it, which would start a needless recovery at the upgrade.
An unreadable `snapshot` still restarts the recovery, which errs toward reported skips.

**Test.** `TestLossOfTheSavedSuccessorsStartsOneEpoch`.

**Cost.** That recovery needs witnesses, and skips pending one-shot commands with a report.
