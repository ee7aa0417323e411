# The log format

## Problem

Three requirements conflict in a plain checksummed log:

1. A torn tail must be dropped silently.
2. Damage to the last *synced* record must not be dropped, or its order is delivered twice. It looks the same.
3. Damage to a record header must be repaired without a second delivery, but the header is what says which
   order had that sequence number.

And the fast path has one sync per append.

## Options

Only the last was built; the others were rejected by argument.

| option | why not |
|---|---|
| A commit record after the sync, synced too | Two syncs per append (a sync is most of the 0.29 ms here). Does not solve 3. |
| Header repeated as a trailer, or in the next record | A 256-byte order fits one sector, so one bad sector takes both copies. Does not solve 2. |
| Keep every bad tail as a damaged entry | An order torn at its publisher exists nowhere else, so the hole would never be repaired. |
| **An index file with a copy of each header, written after the sync and not synced** | Chosen. |

An index record exists only if the sync had returned, which settles 2. It is in another file, which settles 3.
It also lets a start skip the bodies, and outlives them. The cost is one buffered write per append and about
120 bytes per order. What remains is a double fault: power loss before the index is written back, together with
damage to the last batch. The cursor detects it.

## Failed syncs

After a failed `fsync` Linux marks the pages clean: they stay readable and a second `fsync` succeeds. So a failed
append is truncated and the truncation synced before anything else is written. A start *rewrites* the records
past the last known sync before it shows them, since the previous process may have died between the failure and
the truncation. Pruning rewrites the index before it becomes the only copy.

Each of seven safeguards was removed in turn to see whether the tests notice: the data sync, the rewrite at
start, the truncation, the directory sync, the index as proof of sync, the batch flag as proof of sync, and the
rewrite before pruning. Six were caught. The seventh needs two faults at particular operations, which 8 seeds
per fault point did not draw; it now has its own test.

## Cursors

A log ID in the cursor detects a wiped disk but not a restored one, which has the same ID. A digest of the entry
at the cursor, including a random number per start, detects both and needs no ID to protect from damage.

## Memory

All metadata stays in memory (110 bytes per order, real), so that listing and lookup cannot fail or block.
Interning subjects with Go's `unique` package was a wrong guess: 161 bytes per order with 2,000 distinct label
strings in 9,000 orders, and worse if every subject differs. A bounded map of shared strings replaced it.
A `map[OrderID]uint32` would store each ID twice, so the ID lookup is an open-addressing table of sequence numbers.

Not done: dropping the metadata of long-pruned orders from memory. It grows by 12 MB a year at 300 orders a day.

## Cost of the final store

Real files on a virtual disk with a warm page cache, AMD EPYC, shared with other jobs:
`go test ./internal/node/store -run NONE -bench .`

| operation | time |
|---|---|
| open with 90,000 orders, 190 MB | 0.07 s |
| append of 256 B, one sync | 0.29 ms |
| append of 64 KiB, one sync | 0.65 ms |
| append of 32 orders of 64 KiB, one sync | 4.9 ms |
| read of 256 B | 11 µs |

The crash tests stop, fail or cut power at each of the 151 writes, syncs and directory changes of a burst, on a
modelled disk that keeps any subset of unsynced 64-byte sectors. `go test ./internal/node/store -seeds 200` runs
them with more seeds.
