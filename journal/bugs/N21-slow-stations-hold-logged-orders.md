# N21: slow stations hold orders that are already in the log

- **Found by** comparing `faults --slow-links --seed 70000 --count 1200` between releases; see [the cost of the fixes](../cost-of-the-fixes.md#simulated). All figures are simulated.
- **Cause.** After a lost disk, a command from the 2 minutes before the new log is asked about again (K8), and later orders of its subject must not overtake it (abc9e4e).
  These schedules have an order every 3 s, and wipe disks and stop witnesses all the time.
- **Fix.** One wait bought nothing. After a witness had confirmed that a command was old, the inquiry stayed open until a quorum of listings covered it, or until its timeout.
  In seed 70853, that held a new order for 33 s. No answer can overrule such a verdict, so the command is now skipped and reported at once.
- **Test.** `TestCommandThatIsConfirmedAsOldAwaitsNoFurtherWitness`, which fails without the fix.

| Build | Failed seeds of 1,200 | With a late order that was in the log in time |
|---|---|---|
| f9d45ab | 57 | 1 |
| 242c3a4 | 93 | 19 |
| 1c2bbce, which asks more witnesses | 90 | 15 |
| c99970a with the fix | 101 | 28 |

**The fix shows no gain in these totals.** At 1c2bbce it cures seeds 70853 and 71080, but the last row has 8 other commits too, and any change of timing moves the misses to other seeds.
Of the first 268 seeds, c99970a fails 30 with and without the fix, 9 of them with an order that was in the log in time. 1c2bbce fails 19, with 1. Whether those commits or chance caused that was not determined.

## The waits that stay

They are part of K50.

| Wait | Traced cost | Without it |
|---|---|---|
| The snapshot needs a second witness | 23 s (70455, 70857) | A command could run twice |
| One round trip for a borderline command, behind a full link | 8 to 19 s (70455, 70688, 70978) | A new command would be skipped, or would revert a later order |
| The same, while a witness that listed it is down or cut off | The timeout: 36 s on NB-IoT and 61 s on UHF, again after a restart (70336, 70595, 70933, 71000) | The same. That witness may still call it new, and others cannot speak for it (K8) |

Most failed seeds, 78 of the 90, have an order that reached the log late, against 56 at f9d45ab. That increase has no known cause.

**A skip that belongs to K14.** In 2 of the 90 seeds (70082, 71104), a fast peer with an intact disk skipped and reported a command that it had never run. In 70082 it was killed 8 ms after storing the command, and
a rotation then held the command as unsealed while later orders ran. f9d45ab has no such seed. The simulated handout is saved 5 ms after the delivery, and by reading, an intact consumer skips a command in this way only
after a handout. So the kill interrupted an attempt, whose repetition would have undone the later orders.
