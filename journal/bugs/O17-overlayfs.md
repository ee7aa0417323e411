# O17: a restart on overlayfs started a recovery

**Found by** an independent tester (a model), in backup, restore and upgrade.

**How it showed.** The second start on an overlay logged "restored from a copy" and skipped a command.

**Cause.** Renaming the marker copied it up, which changed its creation time.

**Fix.** Each start creates a new marker, syncs it, and then removes the old one. Reading the identity again after the rename was rejected: a crash in between would still look like a restore.

**Test.** `TestRestartsOnAnOverlayKeepTheEpoch`.

**Cost.** Three more syncs at each start.
