# B2005: a station stayed with a base that had lost its uplink

**Found by.** An independent tester (a model) of radio cells and tunnels, on real daemons.

**Symptom.** The first base's site was also the radio's route to the witnesses. The second base had the order and was heard, but the station never moved.

**Cause.** A station blames its base only if a witness is known to run, and a base without stations showed no proof.

**Fix.** Such a base adds a tick to its beacons while it has a recent proof. No station can decrypt it, but the size is the hint, and is as forgeable as the header's counts.

The change exposed a race in `TestCellStationsStayWithTheirBaseWhileNoWitnessRuns`: the last proof of stopped witnesses could be 2 s newer than the last relayed one, and counted against the base. A proof must now be 12 s newer.

**Test.** `TestCellStationLeavesABaseWhoseSiteHasLostItsUplink`, which fails without the fix.

**Cost.** 19 bytes every 16 s from a standby base. That base and the stations need the fix.
