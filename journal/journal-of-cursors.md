# The journal of cursors, results and tokens

## Problem

Each handout and acknowledgement replaced the consumer's whole state, of up to 187 kB: a new file, two syncs and two renames. That needed free space, while pruning needed the acknowledgement, so a slow consumer stopped a small disk for good (A103).

## Options

| Option | Result |
|---|---|
| One log, with a marker rename and a directory sync for each batch | Two syncs, and the rename waits for any append. Rejected |
| One log without other evidence | Damage to the last batch looks like a torn tail, so a cursor silently goes back. Rejected |
| A commit record in the same sync | A torn write then looks like damage, so power losses fence. Rejected |
| Two files for compaction, each with one copy | Any damage fences, where a state file had a second copy. Rejected |
| **Two copies in one preallocated file** | One `fdatasync` covers both. Compaction overwrites one while the other is intact, so the redundancy is also the compaction space |

The file's identity does not expose `cp` over the existing file, which keeps the inode. The marker therefore names the last batch. Its rename runs on another goroutine, after the core has its answer, and is synced only for an epoch's first batch.
A delay of 100 ms between renames was considered, and dropped: it saves nothing on the critical path, and widens the time in which a kill and a restore go unnoticed.
What remains undetected locally is the loss of *both* copies of the last batches, or their overwriting, after a power loss that also lost the rename.

A failed sync leaves pages readable and not on disk. So the first batch after a start writes the loaded log again, and a failed batch is followed by a compaction. Removing either, or always compacting the same copy first, fails the test of a fault at every operation. So do the four other mutants that were tried.

## Measurements

Real writes on ext4 on a virtual disk, with other work on the machine; `BenchmarkAcknowledgement`, three runs each, in milliseconds. The state has 94 bytes for each subject.

| | Journal, median | p99 | State file, median | p99 |
|---|---|---|---|---|
| 10 subjects | 0.21 to 0.22 | 4.6 to 5.0 | 1.4 to 1.5 | 5.9 to 11 |
| 2,000 subjects | 0.18 to 0.23 | 4.5 to 6.1 | 9.5 to 13 | 62 to 106 |
| 10 subjects, during appends of 4 MiB | 0.25 to 0.33 | 18 to 22 | 2.1 to 5.1 | 19 to 59 |
| 2,000 subjects, during appends | 0.40 to 0.56 | 6.2 to 14 | 6.6 to 9.4 | 38 to 49 |

A compaction writes the whole snapshot twice, so that one batch is slower in proportion to the number of keys. The reserve is finite: 96 KiB, or half of the contents. A file system that copies on write honors none.

## Pruning

The design says both that a station keeps its heads with their bodies, and that a cap drops what no actuator needs. In A103, 7 MB of heads meet a disk of 4 MiB, so the cap must win: a second pass drops the heads that are not due. It keeps those that an MQTT bridge repeats, which would otherwise never reach a restarted broker.
A segment that consists mostly of heads is examined again only when the window moves. Otherwise each append at a witness would ask the core about every old head.

S20 remains for a stopped consumer. Freeing such a segment would mean moving records within one file, which the index format does not allow.
