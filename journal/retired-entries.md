# A log of twenty years

## Problem

Pruning kept the header of every order, twice on disk, and in memory both in the store and in the core. `BenchmarkAgedFleet` writes 2.2 million orders of 120,000 subjects and 40 rotations, and starts real daemons on them.

| Real processes, loaded machine | Station: MiB, start, bytes for each old order | Witness: MiB, start |
|---|---|---|
| Before, with 110 heads that are never replaced | 1,319; 22 s; 348 with the window's data | 1,286; 15 s |
| Entries are retired; no such heads, but every page of the seals' windows | 52; 0.33 s; 32 with those pages | 308; 4.7 s |
| All changes, with the 110 heads | 36; 0.16 s; 30.7 | 250; 3.4 s |
| All changes, without them | 30.5 and 30.8; 0.37 s; 30.6 | 235; 5.6 s |

## Design

The core already works without old orders, since a wiped station has only the window and its heads. So it forgets them, and only the store must remember enough: that an order was delivered, and under which cursor. That is one record of 30 bytes, in a file that no start reads.
It is searched, from end to end, only when an old order is stored again, as after a change of groups.

A manifest keeps the detection of losses. It has the digest of the retired entries, which the marker continues, and lists the old entries that remain. It also holds the headers of pruned orders that are still needed, such as the order at a cursor.

| Option | Result |
|---|---|
| Leave the headers on disk, and read them on demand | Memory is solved, but not the 260 bytes of disk. Every search of the core would become asynchronous. Rejected |
| The whole ID in the record | 32 bytes leave no room for the cursor, which observers and the audit need. Rejected |
| Keep a segment while one of its pruned entries is needed | 100 cursors could keep 180,000 entries. Rejected for the headers in the manifest |
| Two copies of the records | Over the budget. A damaged record costs a cursor or a second entry in the log, and no actuator depends on it |

## What remained, from heap profiles

| Cause | Size at a station | Change |
|---|---|---|
| `unique.Handle` for subjects and targets, when nearly every order has its own | 5.3 MB for 12,500 entries | Plain strings that share the store's text. An entry grows from 96 to 112 bytes, also in the simulator |
| A whole seal stayed for one old head | 300 kB for each rotation | A station keeps only the pages in use |
| A segment of 4 MiB holds 7,000 small orders, which leave together | Up to 11,000 entries beyond the window | A segment also ends at 256 KiB of index |

These three took a history of two to three years from 45 to 30 MiB; they were not run one by one. 16 MiB of a station's memory are pages of the program file.

Each old head still costs a page of 32 KiB, or 48 KiB with the collector's headroom, which is the miss with 110 of them. Keeping only the verdict was rejected, since a neighbor that stands in for a witness must serve the page, and an export needs it. Reading such pages from disk on demand would remove the cost.

## 2038

Go reads the 32-bit seconds of ARM and MIPS as unsigned, so `time.Now` works until 2106. `TestOrdersRunAndExpireAfter2038` passes under `qemu-arm`, also with its clock set to 2048 by `faketime`. No 32-bit kernel was tried.
