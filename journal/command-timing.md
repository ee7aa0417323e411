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

## Fleets, the console and the Modbus bridge

`BenchmarkInterfaces/fleet` and `BenchmarkConsole` give an operator's peer two setpoints for each station and 30 days of uneven orders, 20 subjects of which target every device.
With 60,000 stations that is 129,000 orders of 120,000 subjects. In the *shared* fleet all stations use the same two subjects. Only three peers run, so the other stations are silent.

The first run found two failures and two gaps. These figures are real, from a machine at a load of 60 to 330, so only large differences count.

| Finding | Cause | Change | Before | After |
|---|---|---|---|---|
| The console refused a sheet of 1,000 distinct subjects | It asked its peer for all of them in one URL. The earlier benchmark had short subjects that just fitted | 64 subjects in a request. The peer admits 64 KiB of headers, which a consumer with 64 long busy subjects needs too | An error | See below |
| `courier apply` called a bundle over 16 MiB damaged, which `pack` had written | The reader of streams capped the stated limit of 256 MiB | A limited reader | An error | 177 s and 710 MiB for the whole fleet's bundle, so pack for one station |
| Signers saw a proposal late in the shared fleet | The draft, the submission and each signer's request read 60,000 heads | `GET /v1/heads?target=` omits those of other devices | 6.4 to 7.8 s | 0.64 s, idle |
| `state --saved --csv`, 1.4 million rows | Escaping took 30%, and sorting the orders that are not printed 11% | Plain ASCII is returned as it is; only rows are sorted. The table no longer evaluates the stations that it omits | 20.9 s of CPU in the profile | 9.3 s |

The tables are from 78567cb4 before its last rebase, with all four changes, on four otherwise idle cores of an AMD EPYC for each fleet. A cell is the median of three runs in **milliseconds, with its floor in parentheses**.
Floors are calculated as at the end of this page, and omit parsing. The last column is the worst run of the two large fleets.

| Command (`-bench Interfaces/fleet`) | 10 | 6,000 | 60,000 | 60,000, shared | Worst run |
|---|---|---|---|---|---|
| `state` | 16 (8.5) | 260 | 2,600 (8.9) | 2,400 | 2,800 |
| `state --json` | 29 (8.6) | 230 | 1,900 (58) | 1,900 | 2,000 |
| `state --device` | 25 (8.5) | 190 | 1,700 (42) | 1,600 | 2,000 |
| `state --export` | 25 (8.9) | 170 | 1,600 (58) | 1,800 | 2,000 |
| `state --survey --device` | 270 (8.5) | 690 | 5,800 (42) | 6,100 | 6,300 |
| `state --survey --timeout 1s`, no answers | 1,000 (1,000) | 1,900 | 13,000 (1,000) | 13,000 | 13,000 |
| `state --saved --csv` | 22 (8.5) | 890 | 8,600 (42) | 9,000 | 9,300 |
| `GET /v1/heads`, curl | 12 (12) | 390 | 3,400 (62) | 3,400 | 3,500 |
| `state`, daemon stopped | 15 (8.5) | 170 | 1,700 (8.9) | 1,800 | 1,900 |
| `run`, until the API answers | 41 (8.5) | 150 | 500 (8.9) | 400 | 1,300 |
| `order create --known` | 13 (9) | 290 | 2,100 (43) | 5,900 | 6,300 |
| the same, to all | 12 (9) | 300 | 2,100 (43) | 6,100 | 6,600 |
| the same, 1,000 rows | 42 (190) | 370 | 2,100 (300) | 5,900 | 6,200 |
| the same, 10,000 rows: refusal | 18 (8.5) | 160 | 1,100 (8.9) | 1,000 | 1,200 |
| `order create --data` | 16 (9) | 190 | 1,400 (43) | 1,200 | 1,500 |
| the same, to all | 21 (9) | 170 | 1,400 (43) | 1,300 | 1,700 |
| the same, 1,000 rows | 51 (190) | 300 | 1,600 (300) | 1,500 | 2,000 |
| the same, 10,000 rows: refusal | 16 (8.5) | 130 | 1,100 (8.9) | 980 | 1,100 |
| `sign --roster`, 1,000 orders | 500 (150) | 590 | 1,600 (250) | 1,500 | 2,000 |
| `publish` of those | 940 (190) | 920 | 1,600 (270) | 1,100 | 1,700 |
| `order cancel` | 26 (9) | 170 | 1,300 (43) | 1,300 | 1,800 |
| the same, 1,000 orders | 67 (190) | 220 | 1,200 (300) | 1,900 | 2,900 |
| `order create --compress`, 64 KiB, no roster | 27 (8.9) | 21 | 16 (9.4) | 18 | 31 |
| the same, 50 orders | 380 (12) | 350 | 290 (14) | 280 | 400 |
| `sign --roster` of those | 360 (16) | 410 | 1,300 (53) | 1,500 | 1,900 |
| `publish` of those | 1,100 (18) | 1,100 | 1,100 (23) | 1,100 | 1,200 |
| `order create`, a list of witnesses | 24 (8.9) | 190 | 1,200 (43) | 1,300 | 1,800 |
| `sign --roster` of it | 17 (8.6) | 150 | 1,100 (43) | 1,100 | 1,700 |
| `publish` of it | 18 (9.4) | 18 | 830 (9.9) | 880 | 1,200 |
| `order create`, up to 1,000 certificates | 25 (9.3) | 650 | 1,700 (130) | 1,600 | 2,400 |
| `sign --roster` of those | 26 (9.5) | 830 | 1,600 (250) | 1,700 | 2,300 |
| `publish` of those | 23 (10) | 1,200 | 1,100 (270) | 1,100 | 1,400 |
| `courier pack --device` | 140 (8.9) | 310 | 1,700 (43) | 1,700 | 2,600 |
| `courier pack`, for any station | 220 (8.6) | 1,600 | 10,000 (58) | 9,400 | 13,000 |
| `courier apply`, nothing new | 260 (8.5) | 190 | 210 (8.9) | 240 | 290 |
| `courier receipt` | 79 (8.9) | 91 | 73 (9.3) | 74 | 85 |
| `courier collect` | 16 (8.9) | 160 | 1,300 (43) | 1,100 | 1,600 |

| Console (`-bench Console`) | 10 | 6,000 | 60,000 | 60,000, shared | Worst run |
|---|---|---|---|---|---|
| `console`, until it lists the orders | 47 (8) | 680 | 6,900 (35) | 7,100 | 7,700 |
| `order create --console` | 18 (8.7) | 150 | 1,200 (36) | 1,600 | 1,800 |
| the same, to all | 18 (8.7) | 150 | 1,200 (36) | 3,000 | 3,000 |
| the same, 1,000 rows | 83 (250) | 590 | 1,500 (270) | 1,600 | 1,600 |
| the same, 10,000 rows: refusal | 16 (8) | 140 | 1,000 (8.8) | 1,100 | 1,100 |
| `propose`, until three signers show it | 20 (8.7) | 26 | 24 (9.4) | 640 | 740 |
| `sign --console`, until it is published | 14 (1.8) | 16 | 16 (1.6) | 13 | 26 |
| `propose --cancel`, until they show it | 1,100 (8.7) | 1,200 | 2,400 (9.4) | 2,800 | 2,800 |
| `propose`, 1,000 rows, likewise | 1,200 (250) | 1,100 | 920 (250) | 1,600 | 1,800 |
| `sign --console` of those, until published | 1,600 (480) | 1,400 | 1,300 (480) | 4,300 | 5,500 |
| `propose --cancel` of those | 2,700 (250) | 2,300 | 2,600 (250) | 3,500 | 4,200 |
| `propose`, 10,000 rows: refusal | 28 (8) | 29 | 27 (8.8) | 20 | 28 |
| `propose`, 1,000 rows, with up to 20 such open | 400 (250) | 350 | 320 (250) | 900 | 920 |
| `propose`, with those open | 21 (8.7) | 21 | 22 (9.4) | 550 | 560 |
| `GET /v1/console`, `openapi.json`, `proposals` | 13 (10) | 13 | 11 (14) | 9.4 | 17 |
| `GET /v1/proposals/ID`, 1,000 orders | 320 (10) | 270 | 280 (14) | 490 | 490 |
| `GET /v1/fleet`, also by region or order | 9.1 (10) | 10 | 14 (14) | 12 | 35 |
| the same, by subject | 9.3 (10) | 15 | 55 (14) | 170 | 170 |
| `GET /v1/stations`, a search, one station | 9.6 (10) | 12 | 19 (14) | 17 | 43 |
| `GET /v1/orders`, a search, one order | 11 (10) | 13 | 20 (14) | 20 | 26 |
| `GET /v1/state.csv` | 16 (10) | 210 | 5,100 (14) | 4,900 | 5,700 |
| `GET /metrics` | 9.8 (10) | 13 | 28 (14) | 25 | 32 |
| `GET /v1/events`, about 4,000 from the start | 160 | 120 | 120 | 170 | 300 |
| `POST /v1/surveys` | 0.4 | 1 | 5.5 | 5.3 | 7.8 |

| Subjects in the map (`-bench Interfaces/modbus`) | 10 | 1,000 | 10,000 |
|---|---|---|---|
| `order create --map` | 11 (7.8) | 42 (8.4) | 270 (9.9) |
| `consumer modbus`, until all setpoints are applied | 33 (8.2) | 1,800 (20) | 18,000 (140) |
| publish until the PLC has applied one more | 5.7 (1.2) | 5.5 (1.4) | 5.8 (1.5) |

From 6,000 to 60,000 stations, only two figures grow much more than tenfold: the CSV route by 24, and the publication of a list of witnesses by 46. Neither was traced.
A map of 10,000 subjects needs `--subject PATTERN`; without it, the bridge refuses at once and says so. The PLC is pymodbus, whose time is in the figure and not in the floor.

| Remaining gap | Cause |
|---|---|
| 1 s for each command with a large roster, also before it refuses a sheet | The parser takes 18 µs for a row. Its profile is flat: CSV 35%, certificates 12%, the search for a second header 20% |
| 5 s for `state --survey` and the console's start | They read the whole log as JSON, which costs each side 15 to 20 µs for an order. A survey of the fleet runs meanwhile |
| Printing after a survey in which every station is silent | 23 rows for each station take 4 to 7 s, and the table 1.4 GB. After the default 55 s, that exceeds a minute |
| A proposal for a group or for all, of a subject with 60,000 heads | It still reads them all, about 1.8 s in each of three steps (estimated from `order create --console`) |
| `order create --known` in the shared fleet | It verifies every head of the subject, since the file is not trusted |
| 1 to 2 s before a cancellation is proposed | It first compares the heads with every witness, and opens the log |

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
