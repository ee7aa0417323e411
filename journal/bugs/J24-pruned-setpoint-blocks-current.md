# J24: a pruned setpoint that no neighbor had made `current` fail

**Found by** an independent tester (a model) of the storage fixes. A regression of [G23](G23-setpoint-pruned-before-it-is-due.md).

**How it showed.** Behind a capped gateway, `current` exited with 1 for good. Coverage showed the gateway, which has no consumer, as `held: repair`, and the manual's remedy did nothing at the control room.

**Cause.** The core could not tell a requested pruned order from a damaged one, and held it for every reader. Coverage assumed a consumer that does not exist.

**Fix.** The order stays pruned in the core while it is requested, so only the consumer waits, and only for that order. A peer without a consumer reports `skipped`. After a minute in which a peer is caught up and its neighbors list orders as pruned,
the request fails, and the consumer reports the skip. A tester of the consumers found the same as Q28 and Q29.

**Cost.** A station whose neighbors have all pruned the setpoint does not get it, as before G23, even if a peer that has it becomes reachable later. The evidence is a count, and does not name the order. Each quarter of the cap takes its own minute: with 30 setpoints of 60 kB and a cap of 1 MiB everywhere, a real station was synchronized after 186 s.

**Tests.** `TestPrunedSetpointWithoutASourceBlocksNoReader` and `TestSetpointThatEveryNeighborHasPrunedIsSkippedAfterATimeout`.
