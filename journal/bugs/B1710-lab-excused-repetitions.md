# The lab's checker excused a repeated command

**Found by** a review of the code (by a model). This entry also covers B1062.

**Symptom.** A command that ran again after a wipe counted as outside the assumption if the witnesses lacked it. Without witnesses, so did every reversal across disks. Setpoints could repeat freely, and a peer could ignore a named lower order.

**Cause.** One excuse served both reversals and repetitions, although the fence covers commands by their issue time.

**Fix.** Nothing excuses a repeated command. A reversal is excused only until the higher order arrives. A setpoint may repeat once on each disk, or after a crash that can have lost its acknowledgement.
A command must wait for an order that every source held, and a certain skip may not deny a handout. The receipt of an expired command was already required again.

**Test.** `TestCheckerFindsEachConsumerViolation`, `TestCommandWaitsForALowerOrderThatEverySourceHeld` and `TestReceiptMayNotDenyAHandoutOfAnEarlierDisk`. The new rules found B2501 and B2502 in their first run.

**Cost.** None. The rule for named orders applies only to a fleet without hostile peers.
