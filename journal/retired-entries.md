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

## Old seal pages and the program file

Each old head still cost a page of 32 KiB, or 48 KiB with the collector's headroom. With 110 of them, and a larger program, a station took 37.3 MiB.

| Resident memory of that station, real process | MiB |
|---|---|
| Program file: 8.5 of code, 8.4 of read-only data and tables | 17.2 |
| Heap arenas, with the collector's headroom of 50% and freed spans | 17.7 |
| The runtime's own tables | 2.0 |

With the old pages evicted, 5.3 MiB of the heap are live: the store's entries 1.7, the index 1.2, its table of series 0.9, the pages of the head's seal 0.6, the chain 0.3, and the command tree 0.2.
Package initializers allocate 1.2 MB, a third of it for one regular expression, which is now compiled at its first use.

| Step, with the 110 heads | Peak, MiB |
|---|---|
| Before (one run) | 37.3 |
| Old pages are evicted, and that expression is lazy (one run) | 32.9 |
| The program's pages are also unmapped once, before the store is opened | 29.8, 29.4, 29.3 |

**Eviction.** A station keeps the verdicts of an old seal on the orders that it knows, and leaves the pages on disk.
Three things need the bytes again: an order without a verdict, a neighbor's request, and a rewrite of the set's state. Each waits for a read effect.
The first meanwhile gets the answer for a missing page, never a guess. A start loads and verifies one set at a time, so no verdict is saved, and the format on disk is unchanged.
A failed read keeps the verdicts, and fetches the pages again. Witnesses and offline commands keep their pages in memory, and so does the simulator, whose peers share them.

**Unmapping.** Initializers and the command parser touch code of every package, and each fault maps the neighboring pages too. `MADV_DONTNEED` on the unmodified mappings took the file's share from 16.4 to 14.0 MiB at an idle station.
Those pages stay in the page cache and were reclaimable before, so this lowers the measured size and not the need for RAM. It was removed for that reason (6d785073 has it), and three runs without it took 31.3, 32.0 and 32.2 MiB.

| Option | Result |
|---|---|
| Only the verdict, also on disk | A neighbor that stands in for a witness must serve the page, and an export needs it. Rejected |
| A synchronous read, or a mapped state file | A neighbor's request could block the core on a hung disk. Not built |
| `GOGC` 25 or 30 | 0.9 to 1.4 MiB less (three runs), for more collections in a burst. Taken later; see below |

A page that is fetched or read for an order stays for 10 minutes, so a wiped station holds those of all its heads for that long. That peak was not measured.

## The last mebibyte

Three more runs took 31.8, 32.1 and **41.3** MiB. Restarts of one such station then showed two causes. All figures are real, on a loaded Xeon.

| Change | Peak MiB of the restarts: median, worst | Over 32 |
|---|---|---|
| None, 160 restarts | 31.8, 37.3 | About a third |
| `GOGC` 30, 80 restarts | 30.3, 32.6 | 1 |
| That, and a yield before each file is read, 160 restarts | 30.4, 31.3 | 0 |

**The outliers.** A start reads 13 MB of state files on one thread, and never blocks. A collection then sometimes lasted until the runtime's preemption after 10 ms, and counted the 8 MB that were allocated meanwhile as live.
The run of 41.3 MiB had no trace, so this cause is inferred for it. Alone, the yield took the worst of 100 starts from 34.9 to 31.6 MiB.

**The headroom.** Of 15 MiB of anonymous memory, 5.5 are live. `GOGC` 30 instead of 50 costs a relay 1.8 to 1.9% of a core in a burst instead of 1.6%, and a receiver at 75 Mbit/s 29% instead of 25 to 29% (two runs each).
Hubs and operators' peers keep 50, since their CPU time is scarcer. The lab's real peers all use 30.

With both changes, the benchmark took 30.4, 31.5 and 31.0 MiB.

## 2038

Go reads the 32-bit seconds of ARM and MIPS as unsigned, so `time.Now` works until 2106. `TestOrdersRunAndExpireAfter2038` passes under `qemu-arm`, also with its clock set to 2048 by `faketime`. No 32-bit kernel was tried.
