# Work that grew with the square of the history

## The problem

An independent tester (a model) found four requests whose cost was quadratic, all under the core's lock: [B1803](bugs/B1803-status-of-skipped-commands.md),
[B1805](bugs/B1805-concurrent-sheets.md), [B1806](bugs/B1806-history-slows-readers.md) and [B1056](bugs/B1056-large-fleet-reports.md).
Each interface was then profiled with 6,000 commands of one subject: pending, expired, applied, and arriving in a catch-up.

All figures are from real processes on loopback, on a shared 32-core EPYC at load averages of 25 to 60. Each is one run unless it lists several, so only large differences count.
*Before* is ac974cbb.

| 6,000 commands of one subject, in seconds | Before | After | Limit |
|---|---|---|---|
| `log` | 34, 35, 39 | 0.34, 0.31, 0.33, 0.26 | 0.2, as with separate subjects |
| `coverage` of 1,000 of them | 49, 51, 46 | 1.2, 0.8, 0.9, 0.6 | |
| `state --survey` | 61, 57, 57 | 0.9, 0.7, 0.7, 1.0 | |
| `status`, all of them skipped | not run | 0.08 | 0.01, the start of the process |
| CPU time of the operator's peer to publish them | 28, 36 | 24, 26, 27 | 4 ms each, as with separate subjects |
| Catch-up of a station with a consumer; its slowest `status` | 26; 4.8 (with the other changes) | 3.0; 0.7 | 2.8; 0.6 at 29166018 |
| Handing out and acknowledging all of them | 231 | 163 before the last change; 48 for 4,000 after it | 2 syncs each |
| Each route of the console | not run | 0.01 or less | |

## Readers

No rule changed. Each shortcut has a test that compares it with the whole evaluation on random inputs.

| Reader | Cause | Change |
|---|---|---|
| The flags of an order (`log`, events, observers) | It decided all higher commands | A higher command can only end the wait for a lower order. So the order is decided beside the setpoints and its next lower commands, and in full only if it then waits |
| Receipts | Each listed its subject again | One event shares the evaluation. An order that it lacks is added to a copy |
| The effect of a publication, and a witness's answer to it | They sorted all higher orders, up to four times | The search ends at the first order that addresses all of its readers |
| Pruning | It evaluated the subject for each entry | It reads the open orders of the watch |
| The gaps of a batch | Each evaluation compared each unread command with each gap. A catch-up takes the newest first, so nearly every command has one | An index by rank, rebuilt after a change |
| `status` during a scan of all subjects | It finished the scan in one event | It advances the scan in steps first |

Rejected: one evaluation with all surveyed orders. An added command that a fence covers moves the cursor, so one receipt would depend on the other orders of the survey.

## Publishers

200 sheets of 100 orders get their last signature together. The delay is from the operator's log to a station's.

| Besides an index of the unconfirmed orders by ID | Median; worst delay, s | Late orders |
|---|---|---|
| Before, without that index | not recorded | 4,292 |
| A pass over the unconfirmed orders delays the next by 8 µs for each | 2.7; 41 | 2,992 |
| The proposals share 15 requests, besides one each | 0.01; 30 | 0 |
| Only one publisher at a time competes for the core's lock | 0.0; 1.1 | 0 |
| All three | 0.02; 1.2 | 0 |

The profile had pointed at the passes, with 42%, but the cause was the lock: the packets got one turn in 257. The other two changes stay for their CPU time.
With all three, the operator's peer used 29 s until the station had every order, against 59 s with only the last; the first of those runs had yet to confirm 57 sheets.

Publishers also wait for room in the core's queues, which refused 40 of 60 concurrent `publish` commands. That alone moved the queue to the neighbors.
So a request also waits, for up to 5 ms a record, while over 1,024 orders are unconfirmed and confirmations are arriving. A peer that is cut off or slow therefore still accepts orders.

| 200 concurrent `publish` commands of 100 orders | All done, s | Median; worst delay, s | Not confirmed |
|---|---|---|---|
| Only room in the queues | 32, 38 | 9.3, 10.1; 21, 26 | 3, 9 |
| Also the wait above 1,024 (chosen) | 35, 32 | 0.28, 0.22; 8.9, 6.6 | 0, 0 |
| Above 256, which would delay a single batch | 36 | 0.19; 12 | 0 |

The reports of `compare-burst`, and of `basin-plan` at a scale of 0.02, are the same as before (simulated, one seed). A peer with under 128 unconfirmed orders and waiting calls behaves as it did.

## A state survey of 60,000 stations

`BenchmarkSixtyThousandStations/receipts`, in seconds. The first row alternates the three builds.

| Orders to every device | Before the [record of results](record-of-results.md) | With it | Now |
|---|---|---|---|
| 20 | 1.2, 1.7, 1.8 | 3.4, 3.4, 3.4 | 2.2, 2.7, 1.9 |
| 1,000 | 6.0 | 6.9 | 2.9 |

Each page of the record scanned and sorted all stations; it now continues a list of changes. A receipt's heads are sorted as runs. The console keeps each station's own orders until the next order arrives,
which none does in this benchmark; after one, it lists them once instead of four times. With 20 orders, about half of the loss is won back. The rest has a flat profile, and is work that the first column omits:
the peer's decoding and saving take 0.7 s, and the comparison with the reports 0.3 s.

## What remains

- **Each event of a subject still evaluates all its unread commands,** at about 1 µs each, of which half is garbage collection. A backlog of 4,000 costs 9 ms of CPU time for each handout.
  Listing without a copy and without two searches of the index gained about a third (extrapolated from 6,000). Evaluating only the lowest ones would change decisions, since a higher command can move a fence, end a wait or be skipped.
- Opening a consumer evaluates all its subjects in one event, since its fences and floors must be in the same write.
