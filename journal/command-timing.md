# Time of the commands and the API

**Problem.** Only the daemon's interfaces had been timed. `BenchmarkInterfaces` now times every command on small and large
inputs, beside a floor that it calculates from primitive costs. Its first run showed gaps of up to 80 times.
All figures are real, on four cores of a shared AMD EPYC virtual machine with ext4, at load averages of 6 to 40.

## Changes, worst gap first

Three figures are three alternating runs. A single figure is one run. The commands have all changes of this page, so
the last column has what was measured for one change alone.

| Operation | Cause | Change | Before | After | Alone |
|---|---|---|---|---|---|
| `audit export`, 9,000 orders | Two syncs for each file, on one core | Write 512 files, sync them concurrently, rename, and sync the directory once | 40, 21, 16 s | 2.1, 2.4, 2.7 s | See below |
| The same, 90,000 | | | 167 s | 20 s | |
| `audit verify`, 9,000 | Each signature was checked twice, on one core | Once, on every core | 6.0, 5.5, 4.8 s | 1.0, 1.0, 0.9 s | |
| `sign`, 1,000 of 64 KiB | Each file was parsed four times and synced twice | Faster armor, one decoding fewer, shared syncs, every core | 18, 15, 15 s | 3.1, 1.7, 1.8 s | |
| `merge`, the same | Likewise | Likewise | 12, 11, 10 s | 2.9, 1.8, 1.4 s | |
| `verify`, the same | Armor, one core | Likewise | 4.3, 4.1, 4.0 s | 1.5, 0.9, 0.9 s | |
| Publish from Go, the same | Armor: a comparison at every offset, and a mispredicted branch for every character | Search for the N of both keywords; filter by table | 8.8, 6.1, 6.3 s | 4.4, 5.0, 6.1 s | Parsing: 3.9 to 1.3 ms |
| Bulk enrollment of 10 devices | `sync(2)` waits for every program's writes | Sync each file, up to 500 devices | 0.29, 0.47, 1.0 s | 0.07, 0.03, 0.03 s | The same |
| `coverage`, 60,000 unconfirmed, 1 s | Several writes for each cell of the table | A buffer | 3.3, 2.9, 2.9 s | 2.9, 2.8, 2.7 s | The same |

## How to sync many files

The first attempt gave each of 32 workers a file to write, sync and rename. That took the export of 90,000 orders only
to 56 s. A test program then wrote files of 900 bytes in three ways:

| Files | Write, sync and rename each | Write all, sync concurrently, rename | Write all, `sync(2)`, rename |
|---|---|---|---|
| 50 | 16, 18, 15 ms | 8, 11, 8 ms | 143, 14, 13 ms |
| 10,000 | 3.1, 4.2, 4.4 s | 2.0, 1.7, 1.2 s | 1.3, 1.5, 1.1 s |

`safefile.ReplaceAll` does the second: it is close to the third, and does not depend on other programs. A large enrollment
keeps `sync(2)`, because it writes five files and directories for each device.

## Little or no gain

- Opening log segments with `O_NONBLOCK` saves four system calls for each read, 8% of the profile. Reading 9,000 orders
  took 382, 212 and 248 ms before, and 215, 235 and 218 ms after, which is within the noise. A cache of open segments
  would save more, but must follow pruning and repair, and whole logs are rarely read.
- The roster parser has a flat profile. Two shortcuts removed a regular expression and a byte-wise replacement, together
  18% of it; the effect on whole commands was within the noise.
- `sign` still checks each earlier signature five times. A cache in `record.File` would save under 1 ms for each record,
  and put state into the one place that decides validity.

## Remaining gaps

| Remaining gap | Limit |
|---|---|
| Publishing many records | Orders go 50 at a time, and other records alone. A large one is also hashed and erasure-coded |
| Reading a whole log | About 20 µs for each entry, in opening its segment and in JSON. The text form transfers whole payloads too |
| `run`, `doctor`, `rotation create`, a repeated export | They load the whole index of the log |
| Commands that take a roster | They parse all of it, and enrollment rewrites it. Enroll many devices with `--from`, not in a loop |

## All commands, at the first release

Real processes on four cores of a shared AMD EPYC virtual machine, with ext4 and a warm page cache. Each cell is the median
of three runs in **milliseconds, with its floor in parentheses**. Under other jobs' disk load, single runs took up to four times as long.
Except for batches, the figures are those of the first release, whose `publish` did not wait for a confirmation.

A floor is the sum, on one core, of the process start (9 ms; curl 19 ms), signatures (0.03 ms to make, 0.07 ms to check),
syncs (0.35 ms), file creations and base64 that the job needs. The benchmark measures those in each run. Floors omit hashing,
parsing and erasure coding. Commands on many files use every core, and so can be below the floor.

| Records | 1 of 40 B | 1 of 64 KiB | 1,000 of 40 B | 1,000 of 64 KiB |
|---|---|---|---|---|
| `order create` | 12 (8.8) | 15 (8.3) |  |  |
| `sign` | 14 (9) | 23 (8.5) | 890 (220) | 1,700 (360) |
| `merge`, 3 copies | 12 (9.1) | 21 (8.7) | 450 (260) | 1,800 (550) |
| `inspect` | 9.5 (8.6) | 14 (8.1) | 160 (220) | 1,200 (280) |
| `verify` | 9.8 (8.6) | 11 (8.1) | 140 (220) | 830 (280) |
| `publish` | 11 (9) | 16 (8.5) | 1,500 (670) | 4,300 (570) |
| publish, curl | 16 (18) | 21 (17) | 1,400 (680) | 5,000 (580) |
| publish, Go | 1.8 (0.51) | 5.3 (0.67) | 1,400 (660) | 5,200 (560) |

| Batch (`-bench Batches`) | 50 of 40 B | 50 of 64 KiB | 500 of 40 B |
|---|---|---|---|
| `order create --from` | 14 (7.1) | 110 (12) | 28 (5.2) |
| `sign` | 22 (8.3) | 170 (16) | 86 (15) |

In the first three logs, one order in 32 has 64 KiB and the others 200 bytes. Thirty days are 9,000 orders.

| Log | 100 orders | 9,000 | 90,000 | 9,000 of 64 KiB |
|---|---|---|---|---|
| `run`, until the API answers | 21 (9.1) | 45 (8.8) | 330 (8.9) | 39 (7.1) |
| `status` | 9.3 (9.1) | 11 (8.8) | 12 (8.9) | 8.8 (7.1) |
| status, Go | 0.57 | 0.49 | 0.38 | 0.36 |
| metrics, curl | 16 (20) | 18 (19) | 19 (21) | 13 (19) |
| `doctor` | 14 (9.1) | 33 (8.8) | 170 (8.9) | 36 (7.1) |
| `current --json`, up to 1,000 subjects | 14 (9.5) | 51 (12) | 37 (12) | 300 (53) |
| the same, curl | 19 (20) | 47 (21) | 34 (24) | 180 (67) |
| `log --json` | 12 (9.5) | 280 (34) | 2,300 (250) | 2,500 (430) |
| the same, curl | 20 (20) | 260 (41) | 1,900 (270) | 1,400 (440) |
| the same, Go | 4.3 (0.71) | 260 (45) | 1,900 (480) | 2,500 (850) |
| `log` | 15 (9.1) | 290 (8.8) | 2,500 (8.9) | 1,800 (7.1) |
| `log --after` the last cursor | 9.3 (9.1) | 8.6 (8.8) | 7.9 (8.9) | 10 (7.1) |
| publish until a Go consumer has acknowledged | 7 (1.4) | 12 (1.3) | 7.8 (1.6) | 4.8 (1.2) |
| publish until a handler has run | 10 (3.9) | 11 (3.2) | 7.3 (4.5) | 7.9 (3.1) |
| publish until an MQTT subscriber has it | 6.9 (1.4) | 9.1 (1.3) | 4.4 (1.6) | 6.7 (1.2) |
| `audit export` | 110 (36) | 2,800 (2,500) | 20,000 (24,000) | 6,600 (2,100) |
| the same, nothing new | 22 (9.5) | 160 (9.1) | 870 (9.3) | 150 (7.3) |
| `audit verify` | 45 (31) | 1,400 (2,100) | 8,400 (21,000) | 4,500 (1,800) |
| `rotation create` | 18 (9.5) | 67 (9.1) | 280 (9.3) | 37 (7.3) |

| Roster | 10 devices | 60,000 |
|---|---|---|
| `device enroll --from` | 32 (11) | 18,000 (18,000) |
| the same again | 18 (7.7) | 4,400 (4,600) |
| `device enroll`, one more | 26 (7.4) | 1,300 (68) |
| `revocation create` | 13 (7.1) | 790 (38) |
| `coverage --timeout 1s`, no station answers | 1,300 (1,000) | 2,800 (1,000) |
