# K76: the promise check was narrowed after failing runs

**Source:** [the check's own journal](../promise-check.md).

**How it showed.** Removed keys reached only peers that knew the rotation, and their order had a subject of its own. That hid K37 and K38.

**Fix.** `TestStaleStationRefusesRemovedKeysAndGetsTheSealedOrder` has neither restriction: a stale station hears only the attacker
for 3 s, and the order has the subject of a sealed one. f9d45ab failed `authentic` there. The present program passes that rule, and
skips the sealed order, which is the expected failure of K38. A variant with a separate subject passed on f9d45ab in two runs, and was dropped.
The aged timeline kills the control room twice.

**Not changed.** The random run keeps both restrictions, because an expected failure there would excuse `authentic` and `skipped` for
every other fault. The exemption for unsealed orders (promise 5) and the control room's timeout stay; a second reader had checked
them. The check still has no power loss, wrong clock at a peer or hostile witness. It runs the unmodified program without privileges: that program reads the clock through the vDSO,
a time namespace does not shift the wall clock, and discarding unsynced writes needs a block device or FUSE. `internal/lab/cluster` has power losses, and `internal/protocol/peer` wrong clocks.

**Fork.** `TestForkIsReportedAndEndsOnlyWithAPin` gives a station another rotation than the fleet, and checks the history across the pin. A build that does not save the alarm
passed the first version, because a neighbor raised it again at once. The restart is now in a partition, and that build fails. No order is signed on the false branch.
