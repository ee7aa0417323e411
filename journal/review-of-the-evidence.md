# A review of the time, the registration and the fence

The exhaustive check covers only `decision.DecideSubject`. This review read the code that produces its evidence, and wrote a test for each suspicion.
All results are from the virtual network of package `peer`.

## Bugs

| History | Effect | Change |
|---|---|---|
| A snapshot of a running machine resumes with both clocks at the time of the snapshot | A command repeats, although every witness has a later token | A peer that has lost all its earlier links asks a new one for the time. A clock that is ahead is a start. K90 remains |
| A witness and a station start from images together | A command repeats | The witness answers stations only after one of its own witnesses, or its start's wait |
| A trusted clock is wrong when a new actuator opens at a start | Slow: a command repeats. Fast: all commands are fenced until that time | Its fence is dated after the start's wait |
| A fast clock dates a fence, and is corrected across a restart | All commands are fenced until that time | A start at which all clocks agree lowers the fence |
| The witnesses lower the date of an open fence | The heads were those before the wrong date, so a setpoint undoes an expired command | The heads are compared again |
| Two slow witnesses return after the wait of a wiped station, and a right one a moment later | A command repeats | The first known time renews that wait while it is disputed |
| A device of an abandoned branch has registered under a station's serial number | The station rejects every answer, and is never confirmed | A witness states no token that it cannot verify |

## The probe after a snapshot

- Probing at the end of an outage missed 3 of 6 runs: the neighbors replace the dead sessions within 2 s, so there is no outage.
- Probing each new link would let any neighbor hold the actuators by reconnecting. The loss of all earlier links is beyond its control.
- Holding the actuators for all four requests made seed 19 of `TestRecoveringStationMeetsDeadlinesInBurstsOfLoss` miss two deadlines. The hold is now 1 s.

## The property test

`TestStationKeepsItsPromisesInRandomHistories` drives five real cores with delayed and failing writes. Its first version checked only actions, passed 199 of 200 seeds
(the other was a fault of the test), and did not notice in 16 seeds that any clock was taken for the time. A wrong action needs several faults at once.
So it now also compares the evidence with the truth after every event, and draws the faults around each loss of a disk.
It has found none of the bugs above, since it draws no wrong trusted clock, snapshot, image of a witness or pin.

Its 16 seeds take about 16 s of one core. They catch 27 of 29 mutants, each of which disables one rule: 8 of 9 of the time, 11 of 11 of the registration and 8 of 9 of the fence.
The two others ignore a tie of the clocks, which no history has, and skip the wait of a start. The tests of `knowntime` and `fence` catch those.
