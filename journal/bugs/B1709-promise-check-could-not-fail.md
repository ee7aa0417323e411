# The promise check passed wrong histories

**Found by** a review of the code (by a model). This entry also covers B1059 to B1061.

| It passed | Cause | It now requires |
|---|---|---|
| A command that never ran | Any signed successor excused it | A successor that some peer has delivered, from its first offer on |
| Ten repetitions of a setpoint | A third certificate excused all | One for each return to the group, above attempt 1 |
| An action 8 minutes after its expiry, or after its successor | Any fault at the peer disabled both rules | Both rules during every fault |
| A lower setpoint on an image | Two witnesses were briefly away | The end of the bounded wait, no confirmation, and no 8 s with a witness that has the token |
| A postdated order below one of a lost disk | Any outage in the first 10 s | The end of that wait, and no 8 s with a majority |
| A command that overtook an order outside the log | The check sees no names | The wait, if every source held that order |
| A wiped desk that drafts below an order that it holds | Any recovery excused it | A restored or truncated log |
| Any missed deadline beside a slow peer (K50) | The test discarded both rules | An arrival within 2 minutes, and in a recovery only at a slow peer |

**Easings that stay.** The fence of a move and a postdated setpoint that awaits the fence are in the manual's tables. The brief gives a backlog 2 minutes, so the earlier rule for tunnels, cells and returning witnesses was wrong:
it gave 30 s as soon as a third peer fetched the order. The excuse for an observer under a cap of 1 MiB was not reviewed again.

**Answers.** `coverage`, `state --survey`, the console's API during the faults and its events are now compared with the actions. The first rule for `uncertain` accepted it for every order on a replaced disk,
and `attempt interrupted` behind every bridge or after any restart. It also ignored the survey without consumers, which could deny an action. Each cause now needs its event in the history.

**Test.** `excuse_mutation_test.go` and `effects_mutation_test.go`. On real processes, a program that calls every skip certain and drops `applied_at` had 23 violations of `effect` and 20 of `recalled` in one run of `harsh`.

**Cost.** One more survey in each run: 2 to 11 s, on a host with a load average above 200.

**Not covered.** Orders of a changing group still have subjects of their own, and `coverage` runs only after the faults.
