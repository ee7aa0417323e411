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
