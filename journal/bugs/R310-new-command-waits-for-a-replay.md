# R310: a wiped radio station's new command waits for its replay (improved, open)

**Found by.** The promise check on real daemons.

**Symptom.** A station with an empty disk ran a new command minutes late.

**Cause.** The first guess was that it asks no witness during its replay, and so lacks the time. Letting it ask changed nothing in the simulator. Traces showed three other causes.

1. The station holds a command for its lower orders while it replays, and those were at the end of the queue.
2. An order that was broadcast just before a join went behind the replay for an earlier station.
3. The join itself took up to 26 s, a replay's block takes 35 s of a narrow channel, and the command then waits 10 s for a lower order that the fence holds.

**Fix.** For the first two, the base moves the orders that an item names to the front, and so it does with up to 16 orders that it has got in the last 3 minutes. The third remains.

Simulated, two cells of 20 stations on 9.6 kbit/s, 8 seeds. They replay 400 orders, and a command follows 10 s after the start. Seconds until its last consumer:

| | One station of 20 is wiped | All are wiped |
|---|---|---|
| Before | 13 to 487 | 562 to 603 |
| The names of live orders go first | 13 to 483 | 555 to 602 |
| New orders too | 13 to 495 | 130 to 615 |
| The names of replayed orders too | 17 to 94 | 114 to 180 |

**Test.** `TestNewCommandDoesNotWaitForALowerOneAtTheEndOfAReplay` and `TestNewOrderGoesAheadOfTheReplayForAnEarlierJoin` fail without the fix. `TestWipedCellStationRunsANewCommandDuringItsReplay` is still an expected failure.

**Cost.** When all stations are wiped, their catch-up took 819 to 1,015 s in place of 833 to 913 s.
