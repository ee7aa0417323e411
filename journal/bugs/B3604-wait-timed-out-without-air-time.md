# B3604: a radio station ran orders of removed keys although its witnesses were in reach

**Found by** an independent tester (a model), on real daemons.

**Symptom.** A station that had missed a rotation started beside a base that was cut off. It ran 43 of the 150 orders of the removed keys in the replay.

**Cause.** The bounded wait ran while the station yielded the channel to the replay, and timed out before its first question. A base could cause the same by a small allowance.

**Fix.** The timeouts of the chain's comparison and of the start restart whenever the station has no air time, until 8 datagrams to witnesses are unanswered or 48 are sent. A listener sends the first 4 outside its budget.

**Test.** `TestListenerInALongReplayRunsNoOrderOfRemovedKeys`, which fails without the fix. No test has a base that states a false allowance.

**Cost.** After a restart of all 20 stations at 9.6 kbit/s, the last order takes 2 to 4 minutes in place of 18 to 28 s (simulated, [all figures](../cell-restarts.md)). `TestCellMeetsItsDeadlinesAfterARestartOfItsStations` is an expected failure of R290 again.
A station that reaches no witness waits until its budget has allowed the 8 datagrams, which was not measured.
