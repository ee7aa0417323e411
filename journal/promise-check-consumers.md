# The promise check at the consumer

## Problem

[The first check](promise-check.md) timed orders at the log, and excused what the manual called limits: skipped commands,
and confirmed orders whose only copy was damaged. It passed with both signature mutants, because its forgeries entered
only through the API, which verifies separately. An independent review replaced those rules.
Figures are from real processes on a shared 32-core machine, at load averages of 20 to 90.

## Choices

| Question | Choice | Reason |
|---|---|---|
| A forgery on the network | Invert a signature bit in a device's log, and update the checksums | The unmodified daemon then offers it, so no second build is needed. The run waits for a ban or a delivery. The mutants give 62 and 63 `authentic` violations |
| When a confirmation is true | By `delivered_at` at two other devices | Followers lag. That field is the product's own claim, so a fault also wipes the entry peer at once, and every final log must have the order |
| Margin for new commands | 5 s after the start, as before | The scenarios allow 10 s |
| Whether a wiped witness "lacked" an order | Not if the control room held it | It cannot close a snapshot without that. With the literal rule, 8 of 20 runs had a case outside the assumption. The four cases traced since were orders that no witness held |
| The subject of the order of removed keys | One of its own | With a shared one, its unsealed header made two stations skip a genuine order, and report that. No peer can tell it from an order of another partition |

## Runs

No failed seed was run again. Short: 8 peers. Long and slow: 16 peers, 240 s. Wipe: two slow peers with a backlog.

| Commit | Short | Long | Slow | Wipe | Defects |
|---|---|---|---|---|---|
| ad5f8b6, 03b8c23 | 35 of 48 | 1 of 2 | 1 of 3 | 2 of 2 | 2, 3, 4 |
| 38ebafd (ignoring a new state of `coverage` that the check did not know), 012cf53 | 113 of 120 | 0 of 2 | 0 of 4 | 2 of 2 | 5 |
| bbcde6c | 77 of 80 | 4 of 4 | 0 of 4: 22 deadlines, against 1,729 at slow peers | 2 of 2 | 6, 7 |
| 0172d9d to 700fc16 | 163 of 168 | 2 of 2 | | | 6, 8 |
| ebad453 | 72 of 72 | | | | |

1. A recovery never ended if the witnesses' newest order was unsealed. A fixed timeline found it.
2. Jitter passed for an uplink of 60 to 270 kbit/s, so most peers stayed leaves. Live orders took up to 72 s on unlimited links.
3. Several peers fetched a whole 64 KiB order from one leaf, timed out and started again, for over 2 minutes.
4. A new order waited 41 s at a recovering peer, until its recovering witnesses had their backlogs.
5. A command with an old issue time was skipped, if one witness had listed before its publication and another could not date it. The fix of B caused this.
6. Two recovering witnesses waited 20 s for each other's verdicts. The fix of 5 caused this.
7. **Open.** Twice, the control room was not `synchronized` 2 minutes after both its witnesses had recovered. Checkpoints were new, and are the suspect.
   It did not recur in 240 later runs, or with witnesses kept recovering for 20 to 45 s. Aborted runs now save each status.
8. Snapshots stayed open for 30 to 62 s, because a restarted witness kept its debt of listings as a time at its initial rate. Wrong guess: a stale link.

## Defects found by reading

Each was shown by a failing test in virtual time, and then fixed.

| | Defect |
|---|---|
| A | One witness address with three certificates closed a snapshot alone, and the actuator went back |
| B | A witness that lacked a command, or an issue time 4 minutes ahead, outvoted witnesses that could not date it. It was handed out again |
| C | One witness confirmed an order that no other peer had, by vouching unasked |
| D | Two wrong clocks that disagreed decided an expiry before the right ones had answered |
| E | On UHF, a new command drafted 19 days earlier waited 155 s for listing pages |
| F | The end mark of a partial listing, from the fix of 4, hid a successor, and the actuator went back |

Three of these 14 defects came from the fix of another, all in how witnesses date and list orders. Run the long seeds after any change there:
defect 5 failed 7 of 120 short seeds, but both long ones.

## Review of tests changed from 1d30abd to 94f812e

| Change | Verdict |
|---|---|
| Five tests of the recovery polls were removed | **Easier:** nothing tested late or silent witnesses on slow links. `snapshot_delay_test.go` ports them, except that two witnesses must now have held the old command |
| The peer harness gives each order its own subject | **Easier.** With one subject, `TestSlowPeerSurvivesItsPusher` fails at ebad453: 67 kB for 41 kB of orders, even with a healthy pusher. Successor headers are the suspect. **Not restored,** since that needs a fix of the product |
| `TestOneHostilePartnerCannotRepeatOldCommand` got wall clocks | **Easier:** it hid B. It now passes without them too |
| A new network's first command | Stricter than before, but it allows 6 s where the target is 2 s |
| `--local`, or further peers, in tests of the commands, the daemon and processes | As strict, since confirmation has its own tests |
| Recovery tests of the store and the consumers | Replaced by tests of epochs and assessments. Only the names of those were read |
