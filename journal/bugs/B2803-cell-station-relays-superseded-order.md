# B2803: a radio station relays a superseded order to its site (open)

**Found by.** An independent tester (a model) of side paths, on real daemons.

**Symptom.** After a fade of 12 s, the pump on a radio station's LAN runs a cancelled command and a superseded setpoint that target only the pump.

**Cause.** A base names successors and marks outdated blocks only for orders that target a station of its cell, and a station waits only for those that target itself.

**Fix.** None was tried. The base would have to treat every order so, or learn the targets of each site. Smaller changes of that schedule [missed deadlines](../side-paths.md#outdated-blocks), so it needs measurements in `radio-cells`.

**Test.** `TestCellStationRelaysNoSupersededCommand` is an expected failure.
