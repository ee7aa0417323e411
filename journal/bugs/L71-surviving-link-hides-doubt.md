# L71: after a suspension, a doubting gateway still ends its station's wait

**Found by** an independent tester (a model) of the fix of [E75](E75-only-witness-ends-the-wait.md), on real processes.

**Symptom.** A gateway and its station were suspended for 36 s during a rotation, and resumed 7 s before the uplink. The station ran an order of removed keys after 1 s.

**Cause.** Their link survived. The query cleared the gateway's old confirmation, and its answer has no flags, so the head looked like that of a peer which never states any.

**Fix.** On a link from before the outage, a witness that is not metered counts as doubting until it confirms its head.

**Wrong guess.** That only an earlier confirmation had to count as a doubt. The test passed, but the tester's script did not: its link was older than the gateway's first order, and so had never carried a flag.

**Test.** `TestOnlyWitnessIsDoubtedAfterASuspensionUntilItConfirmsItsHead`.

**Cost.** None while the witness can confirm its head; otherwise that of E75. A witness of the second release, or one without witnesses, never can: if it is a station's only one and their link survives an outage, the station waits 10 s.
