# The operator's peer saves survey results, and merges waiting surveys

## Problem

An independent tester (a model) found two false answers. A station that had run a command became `unconfirmed` once it was offline, which invites a second command.
With the dashboard open and an order every 12 s, 10 of 15 `coverage --targeted` calls were refused, with the exit status of a failed valve.
Each client held its own receipts in memory, and competed for the network's budget of one survey every 20 s.

## Where the results live

| Option | Verdict |
|---|---|
| A file of each client | Rejected. Members of the socket's group cannot write to the data directory, and `coverage` would not see the page's results |
| Signed receipts at the peer | Rejected: about 150 bytes for each station, or 9 MB for each survey of 60,000 (estimate). `--archive` keeps signatures |
| A file for each order | Rejected: 60 million entries for a batch of 1,000 |
| Verified results in a file for each survey | Chosen: 0.98 MB for 60,000 stations, measured |

A sequence number orders the results, so a step of the clock cannot revive an old one. A station is its serial number and a prefix of its key, so a spare inherits nothing.

The first version dated each receipt to the second. Stations then differ in their times even if their results are equal, so a request for 50 separately surveyed orders
would have returned 3 million runs (calculated). The date is now the survey's start plus whole minutes, and the stations share their groups. It errs towards older.
`BenchmarkStoreOfSixtyThousandStations`, on a busy 32-core machine: 0.13 s for one order, and 2.6 s and 1,023 groups for 50.

An earlier receipt gives exit status 3. Status 0 would pass it off as a present one, and 1 would call a valve failed that has moved.

A second tester (a model) found that the saved results lost facts without a notice. A wiped station's `fenced` deleted the proof that it had applied the command, so the last `applied` now stays beside the newer state.
A station with a clone went from exit status 1 to 3 by going offline, so that alarm is saved. Damage, failed writes and the size limit share one time of loss, since a damaged header does not name its orders.

## Scheduling

The budget protects every station's data plan, so it stays. A request that exceeds it waits, and all waiting requests start as one survey. Each caller gets only its own orders and stations,
and ends by its own goal. With real processes, the dashboard open, one silent station and an order every 12 s: none of 15 calls was refused. The first four took 0.4 s or less, and the others up to 20.3 s.

Three surveys of 10 minutes held up an urgent one for as long. Restarting a running survey for each new request was rejected, since a large survey on a slow link would then never finish.
Queueing the third long survey would only move the wait to it. So the third slot serves at most 55 s at a time, and a longer request continues with a new nonce.
Its report keeps only the last part's receipts, so an archive has one nonce; the earlier parts count as saved results.

The dashboard lost its list of four surveys, with the rules for replacing them and for reserving a slot. It kept its budget of one automatic survey every 30 s, which limits the stations' data, and its three repetitions.
With a mock peer and 60,000 stations, a view took a median of 101 ms from a survey and 145 ms from saved results, and at most 312 ms in 15 requests each.

## Tombstones and `--applied`

At first a tombstone failed `--applied`, since no gate moves. A tester (a model) noted that `order cancel` chooses between a tombstone and a setpoint by itself, so a script could not tell success from failure.
A tombstone in force now passes. The order that it cancelled does not.

## Releases without ranks

A version string cannot tell, since two builds can both be `(devel)`. A receipt therefore ends with a varint of features, which earlier releases ignore. It costs one byte.
