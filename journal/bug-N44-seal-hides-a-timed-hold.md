# N44: a rotation let a later order overtake a held command

- **Found by** the developers (models), in seeds 70208 and 70214 of `faults --slow-links` at fc91bfe (simulated).
- **Symptom.** A command waited for a third clock, and a later order of its subject waited behind it. A rotation arrived, the later order ran at once, and the command ran 6 s after it.
- **Cause.** Until its page of the seal arrived, the command's hold was `HoldUnsealed`. That has no timeout, so no other order waits for it, and it hid the wait for the clock.
- **Fix.** The assessment keeps a wait for clocks or the counter visible behind that hold. Both seeds pass with it at that commit.
- **Test.** `TestMissingSealDoesNotHideAHoldWithATimeout`.
- **Cost.** An unsealed order can delay its subject for as long as such a wait lasts, at most 20 s each.
- **Limit.** Once that wait has ended, a later order no longer waits for a command whose page is still missing. The command then runs last, and the station reports `order_reversed`, so this is a case of U12.
  `TestCommandThatIsSealedAfterALaterOrderReportsTheReversal` shows it for a later setpoint and a later command. It was not run on real processes.
