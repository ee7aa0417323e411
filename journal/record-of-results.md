# One record of results, and of what has been reported

## The problem

Independent testers (models) found nine ways in which a verified result was forgotten, and four in which an event was lost. They had two causes.

- Surveys of orders and of the state kept separate files. A state receipt names 4 heads and gives the others by a checksum. Each reader decoded that anew,
  against the log of that moment, and only the last 8 named results were saved.
- An event was the difference between two states in the console's memory, on the paths that remembered to compute it.

## The record

`surveys.Store` has one entry for each device key: its latest state, its targets, and its results as ranges of order indexes (`internal/resultrange`).
The orders to every device have their own indexes, so orders for other stations do not split their ranges. The indexes are the record's own, and outlast a wipe of the log.

The peer decodes a state receipt when it arrives, and again when the log grows if it matched nothing. It replays the station's orders once, with a running checksum, so it tries every sequence number.
For that it needs the station's groups, which only the roster has, so `state` and the console send them. Results follow their arrival, not their times, unless the station's revisions show that a receipt was delayed.

| Option | Why not |
|---|---|
| Write decoded states into the files of the surveys | 16 bytes for each station and survey: 1 GiB lasts for about 1,000 surveys of the fleet. The console would read every file at its start. |
| For each order, sets of stations | Compact, but a reader needs all results of one station, and each update of a survey rewrites a set for each of up to 1,000 orders. |
| Let the reader decode, and send the results back | A receipt is lost if it is replaced while no reader runs. |

Only the last design was built, so the others have estimates, not measurements.
Above 24 ranges, neighbors with equal results share the later time. Otherwise each survey's time would add a range to every station.

| Benchmark, with 60,000 stations, one run on a loaded host | Before | After |
|---|---|---|
| 30 days of 600 orders, with a state survey and a survey of the whole plan each day: results | not run | 12.5 MB, of 128 MiB |
| The same: the file, with the states and two copies | not run | 78 MB, of 512 MiB |
| The same: decoding and saving one state survey; loading the file and listing a plan | not run | 3.0 s; 3.0 s |
| One state survey with 20 orders to every device | 2.8 s | 6.1 s |
| The same with 1,000 | 6.4 s | 7.7 s |

The first three rows are `BenchmarkThirtyDaysOfSixtyThousandStations`, with generated receipts. In the last two, `BenchmarkSixtyThousandStations` now includes the peer's decoding and saving, and the comparison with the reports.

The table of indexes is never cut. It grows by 8 bytes an order on disk, and each start of `state` reads it whole.

## The reports

The console saves, with its events and in the same transaction, the results and the silence that it has reported of each station. One job compares that with the present.
Results whose orders the console has yet to see are left out until it has. A digest of the indexes tells whether the peer has lost its table; the results are then reported again.

A watermark of time, as before, cannot work: a courier's receipt is older than it, and a result can precede its order.

## Costs

- The earlier files are imported and deleted, so an earlier release then has no saved results.
- The console surveys replaced orders whose results it lacks. It does so only while 3 of its 4 starts for surveys of orders are unused.
- A state that changes and returns between two comparisons, or while the console is down, gives no event.
- `state` and the console of this release refuse a peer of an earlier one.

## A wrong guess

A random test found that decoding a state again at a restart could undo a later result, if the clock had been set back to the state's millisecond. The state's time now moves back with the results'.
