# The old and the new decision on the same seeds

**Problem.** The decision of 4abc533 was replaced by ranks, cursors and a fence. Its author's exhaustive check covers one subject and no network.
Two checkers that share no code with it had to judge the whole: the lab's, in simulation, and `test/promises`, on real processes.

Each program was judged by its own checker, because their rules differ. The old one allowed a late command after a later order, and the new one
counts that as `reverted`. So equal counts of violations do not mean equal behavior. The scenarios and seeds are identical.

## What a station does differently

| Case | 4abc533 | Now |
|---|---|---|
| A command arrives after a higher order of its subject | runs, and is reported as reversed | never runs: `superseded`, or `overtaken` |
| A command's lower order is incomplete | the command runs first | it waits up to 10 s |
| A kill between the sync of a handout and the action | the command runs as attempt 2 | it never runs, and is reported as failed (`interrupted`) |
| A command from before a lost disk | skipped, once witnesses have dated it | `fenced` by its issue time |
| A command was issued while an intact station was off, and no witness is reachable | runs | waits (`held_for_witness`) |
| A wrong, unsynchronized clock against a single witness | commands run | the time stays unknown, and commands wait for good |

The last row occurs in about 1 of 8 regional seeds, which draw one witness and clocks that are a day or a year off. It dominates their `held_for_witness`.

## Simulated

`faults`, with the new program at 22912cd. A pair is one order at one peer.

| | regional, old | regional, new | slow links, old | slow links, new |
|---|---:|---:|---:|---:|
| Seeds | 400 | 400 | 200 | 200 |
| Pairs | 134,146 | 134,130 | 301,267 | 301,247 |
| Missed | 0 | 1 | 34 | 29 |
| Violations | 0 | 1 `skipped` | 1 `reverted`, 1 `skipped_after_crash` | 1 `skipped` |
| Outside the assumption | 5 | 5 | 0 | 0 |
| Overtaken, and overtaken while held | | 286, 3 | | 627, 79 |
| Fenced | | 1,311 | | 3,171 |
| Held for witnesses | | 3,221 | | 3,985 |
| Interrupted | | 0 | | 15 |
| Start timeouts | | 18 | | 286 |
| Worst small order of a seed, median | 1.6 s | 1.3 s | 18.5 s | 18.4 s |

The regional failure is defect 9 below. The other `skipped` was the checker's: the lower order was complete 10.00 s after the command, within one sync of the limit.
All misses of the slow family are on NB-IoT and UHF, and 29 against 34 is within the spread. One is a small order at a settled station (seed 125, 0.5 s late); the old program had none.
About 2 of 1,000 pairs are overtaken, with 30% commands on at most 30 subjects and constant partitions.

Fifteen scenarios ran at 40 to 600 peers with seeds 1 to 3, and neither program had a violation.

| Scenario (scale) | Missed, old | Missed, new | Difference |
|---|---|---|---|
| black-start (0.05) | 5,116 to 5,353 | 4,916 to 5,159 | none |
| insiders (0.04) | 0 | 0, 0, 1 | 16 KiB on NB-IoT, 2.3 s late at the log |
| fleet-restart (0.01) | 0 | 0 | the worst small order takes 13 to 14 s, against 9 to 10 s; 32 to 34 of 600 starts time out |
| mass-wipe (0.02) | 0 | 0 | 150 to 154 start timeouts with 160 wiped stations; the catch-up takes 18 s in both |
| idle (0.02) | 0 | 0 | LTE-M takes 55 to 57 MB a month in both |
| ten others | 0 | 0 | none beyond the spread |

The simulator's peak memory changed by -10% to +30%. Its CPU time changed by -25% to +80%, and is 2.5 times the old one in regional-rejoin, measured on a shared, busy machine.
No scenario ran at full size, so the witnesses' load in a restart of 60,000 stations is not measured.

## Measured on real processes

`test/promises` at f087e8a, seeds 4001 to 4020: no violation in 9,932 targeted deliveries. 44 were overtaken, 2,020 fenced, and none held for witnesses or interrupted.
That load is harsher than a real one: 6 subjects, 25 faults in about 15 s, and a quarter of the orders backdated, so that such a command is fenced at every station.
Eight handouts went back to a lower order after a lost disk, and count as outside the assumption. Their histories were not kept, so they are not traced.

## Defects that the checks found

| | Defect | Found by |
|---|---|---|
| 1 | A seal that omitted an order which had run voided the cursor. The station went back to the lower setpoint, and fenced new commands | regional seeds 8, 121, 157 |
| 2 | A restart or a pause after a wipe dated the fence again, and lost minutes of commands | 17 of 100 slow seeds |
| 3 | A command whose wait ended overtook a lower one that only waited for the same order | slow seed 56 |
| 4 | A setpoint from after an open fence waited for it | slow seed 97 |
| 5 | A command's 10 s ran out while the time was unknown | regional seed 447 |
| 6 | Two wiped witnesses never confirmed each other's cursors | real processes |
| 7 | A start ended its wait before the supplement that adopts a head had arrived, and ran the lower setpoint | real processes |
| 8 | A setpoint from the instant of a wiped start waited 40 to 66 s on a long path | `TestFirstDialsOutlastAnUnknownRoundTrip` |
| 9 | An unsealed order moved the cursor under an undated fence; and only the highest unsealed order counted | regional seed 8; real processes |
| 10 | A creation of a consumer that failed on a full disk took effect | real processes |
| 11 | Listing the heads took 41% of a simulation's CPU time | a profile |

## Where the checkers accept more than the scenario format

Each is forced by a rule of the decision, and `docs/lab.md` states it.

- A wrong clock needs two witnesses, and not one, before the wait for witnesses ends. A peer cannot tell which of two clocks is wrong.
- A new command may overtake an order from before the start that waits for the witnesses, after its 10 s. Otherwise it would need the witnesses itself. `overtaken_while_held` counts these.
- If a peer could not know the time before its next start, that start dates the fence.
- An order that a seal omits makes nothing `stale`. After a lost disk, a reversal below it is outside the assumption if the new log lacks it.

Neither checker sees what a source has named. The lab's takes a verified header as the evidence, so it would miss a peer that ignores a name and never fetches that header.

**Wrong guesses.** Judging `overtaken` by the reachability of the witnesses failed on slow links, where a reachable witness takes over 10 s. The receipt's hold decides now.
The cluster runner's peers with a history had always started in a recovery, because of the marker of a first enrollment. Only the new rule for `fenced` exposed that.
