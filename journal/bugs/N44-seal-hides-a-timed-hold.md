# N44: a rotation let a later order overtake a held command

- **Found by** the developers (models), in seeds 70208 and 70214 of `faults --slow-links` at fc91bfe (simulated).
- **Symptom.** A command waited for a third clock, and a later order of its subject waited behind it. A rotation arrived, the later order ran at once, and the command ran 6 s after it.
- **Cause.** Until its page of the seal arrived, the command's hold was `HoldUnsealed`. That has no timeout, so no other order waits for it, and it hid the wait for the clock.
- **Fix.** The assessment keeps a wait for clocks or the counter visible behind that hold. Both seeds pass with it at that commit.
- **Test.** `TestMissingSealDoesNotHideAHoldWithATimeout`.
- **Cost.** An unsealed order can delay its subject for as long as such a wait lasts, at most 20 s each.
- **Limit.** Once that wait has ended, a later order no longer waits for a command whose page is still missing. The command then runs last, and the station reports `order_reversed`, so this is a case of U12.
  `TestCommandThatIsSealedAfterALaterOrderReportsTheReversal` shows it for a later setpoint and a later command. It was not run on real processes.

## Two seeds that show the limit

At 54616ce1, `faults --slow-links` reports `reverted` for these seeds, as it did at ff4ce500 and 80c58ae9. A temporary build logged each assessment and each recorded reversal (simulated). Both are that case of U12.

| Seed | Station | Sequence | Reported as reversed |
|---|---|---|---|
| 70518 | 13, UHF | Command 2 waits for the clocks from 48.7 s, and order 10 waits behind it. The rotation arrives at 58.5 s, and leaves only the command unsealed. The wait for the clocks ends at 59.5 s, and order 10 runs. The command is sealed and runs at 62.0 s. | Order 10 |
| 71000 | 14, NB-IoT | Commands 39 and 40 and order 45 are unread when the station is paused at 160 s. After the pause, a rotation holds all three. Order 45 is sealed and runs at 199.7 s, and the commands at 202.6 s. | Order 45 |

The checker excuses an overtaken command for a seal only if the two orders differ in generation. Here they have the same one, and the equipment does get them in the wrong sequence, so the checker was left as it is, and both seeds still fail.
