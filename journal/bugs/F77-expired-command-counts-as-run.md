# F77, F79, F80: a command of the former group that never ran withheld the new group's setpoint (F79 open)

- **Found by** an independent tester (a model) of the delivery fixes, on real processes.
- **Symptom.** Under the second release, a north station skipped an expired command. After the upgrade and a move to south, it skipped south's earlier setpoint for that command (F77).
  A station that had been restored did so for a command that was published after its move (F79). So did one that was upgraded from 631e980 and restored later (F80).
  Random procedures show a variant: such a station reports a setpoint as skipped although it ran last. Its cause was not traced.
- **Cause.** The upgrade took each passed command for one that another name may have run. It also kept them for an assessment by the core, which calls them recovered after any later restore.
- **Fix.** A command that was reported as expired does not count, unless another consumer, a deleted one or a lost disk can have got it. Only the commands that an earlier loss can cover are kept for the assessment, and the first start saves that.
- **Wrong guess.** Without that save, F80 still showed on real processes: the backup held the older state, which was upgraded again after the restore.
- **Test.** `TestRestoreRevivesNoCommandThatExpiredBeforeTheUpgrade`, which has the expected failure of F79.
- **Cost.** None.

## Why it stays open

Proof: a restored south station has passed a recovered command of north without a result. In one history the command followed its move, and south's setpoint is owed.
In the other it was unread in the backup, the lost disk ran it in north, and the move came before the consumer's next request, so the setpoint must not run. The second release recorded neither the groups nor the position of the backup.
Likewise, it reported a command as expired while its history was still unknown, so after a loss that report does not show that the command never ran.
