# S19: a damaged inode of an index prevented the start

**Found by** an independent tester (a model), in the data path.

**How it showed.** The daemon exited with "bad message", although the data file was intact.

**Cause.** Only EIO counted as damage, but ext4 reports a failed checksum as EBADMSG.

**Fix.** EBADMSG and EUCLEAN count as damage too, for segments, states and the marker. A segment that cannot be pruned no longer keeps the later ones.

The same tester's lead about a transient EIO at the start was confirmed: it truncated the last data file, and showed the orders of a sealed segment twice after the next start. A data file with a read error is no longer truncated, and of two entries of one order the earlier counts as lost.

**Test.** `TestDamagedInodeOfAnIndexPreventsNoStart`, `TestReadErrorAtTheStartTruncatesNoDataFile`, `TestSegmentThatIsUnreadableAtOneStartShowsNoOrderTwice`.

**Cost.** A segment whose index cannot be replaced is not pruned until the file system is repaired.
