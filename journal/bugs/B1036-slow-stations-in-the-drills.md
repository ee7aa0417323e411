# B1036: UHF stations miss small orders in the drills

- **Found by** the [full-size runs](../full-size-runs.md): `basin-drill` missed 282 deadlines (simulated).
- **Cause.** After a restart, offers for dead sessions, lists of recent orders, samples of addresses and listings filled the downlink, and the oldest due orders were requested last.
- **Partial fix.** [slow-restarts.md](../slow-restarts.md) has the nine rules, their gains and their costs. A reduced fleet misses 175 small orders instead of 1,163. The full size was not repeated.
- **State.** Open, under K50 and K55. Single stations still fall behind after a restart or a rotation.
- **Tests.** `TestRestartedUHFStationsMeetNearlyAllDeadlinesOfABurst` missed 127 deadlines before and 31 after, and allows 70. Only it covers the postponed comparisons.
  The tests in `transfer/slow_backlog_test.go`, `TestProbesToASilentSlowPeerCarryLittleData` and `TestRestartedSlowLeafAsksForSamplesOnlyIfItsFormerNeighborsAreGone` each failed without their rule.
