# R290: a restart of a cell made its orders minutes late (fixed for a restart of the base; open for one of all stations, and for a change of base)

**Found by.** The promise check on real daemons, and the simulator.

**Symptom.** After a restart of a base or of all its stations, a quarter of the deliveries of the next three minutes missed their deadline.

**Cause.** The key of the cell lived only in memory, so each station needed a handshake and a join before it could decode anything.

**Fix.** Both ends save the key, and a station gets orders and repairs without a link once the base has answered its nonce. [A cell's key over a restart](../cell-restarts.md) has the design and the measurements.

**Test.** `TestCellMeetsItsDeadlinesAfterARestartOfItsBase` in the simulator, `cell_restart_test.go` in `internal/protocol/peer`, and `TestRestartedRadioCellGetsOrdersBeforeItsStationsJoin` on real daemons.
Thirteen safety rules were removed in turn, and a test failed for eleven. No test fails without the check of the age at the start, or the replacement of a resumed key at a rotation, which overlap with other rules.
`TestCellMeetsItsDeadlinesAfterAFailureOfItsFirstBase` is an expected failure. So is `...AfterARestartOfItsStations`, which passed only because of [B3604](B3604-wait-timed-out-without-air-time.md).

**Cost.** Two state files, a flag in the welcome, a new packet type and a new message in beacons. A restarted base is silent for the wait of its start, up to 25 s without witnesses. The disk of a station now has the key of its cell.
