# G23: a station with a disk cap never ran a setpoint that became due after its pruning

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After a lost disk with a bridge that opened 3 s late, or after joining a group, the station skipped a current setpoint that every witness held.

**Cause.** Pruning kept only what an existing consumer awaited, and nothing fetched a pruned order again.

**Fix.** A consumer waits for a pruned setpoint that is current and in the retention window. The daemon derives those from the consumers' states, and the core fetches them like damaged ones.
The entry keeps its sequence number. Keeping every current setpoint instead would make the cap unreachable wherever subjects are many.

**Cost.** A second download. If the neighbors have pruned the order too, it is skipped after a minute ([J24](J24-pruned-setpoint-blocks-current.md)).
A pruned one-shot command is still skipped, and a setpoint that was skipped before the upgrade stays so.

**Tests.** `TestPrunedSetpointIsFetchedAgainOnceItIsDue` and `TestPrunedSetpointWithoutASourceIsReportedUntilItIsSuperseded`.
