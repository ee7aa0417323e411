# B2012: a base replaced the link of a station that it pinned

**Found by.** An independent tester (a model) of radio cells and tunnels, on real daemons.

**Symptom.** The base closed the cell's link 0.5 s after each join, so the station was never `served`.

**Cause.** The overlay does not know a cell's links, and its dial to a pinned or former neighbor replaced one.

**Fix.** An attempt fails without a packet while that address or device has a link of the cell.

**Test.** `TestBaseDoesNotDialAStationThatItPins`, which fails without the fix.

**Cost.** None measured. The pin counts as unreachable meanwhile.
