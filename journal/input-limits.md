# Input files under a memory cap

**Problem.** Batches were limited to 128 MiB of text and rosters to 512 MiB. Both were read whole and copied several times, so files
within those limits exceeded a memory cap of 128 MiB.

Peak resident memory in MiB, from one run of the static program under `time`:

| Input | Before | After | Change |
|---|---|---|---|
| `merge` of five copies of the largest batch | 1,966 | 97 | The limit is 4 MiB of payloads instead of 62.5 |
| `merge` of five copies of a batch of 4 MiB | 197 | 97 | Large files are parsed one at a time |
| `merge` of four damaged files of 31 MiB | 357 | 96 | The same |
| `inspect` of one of those | 128 | 96 | Base64 is filtered in place |
| A sheet with a row of 16 million commas | 1,203 | 27 | A row has at most 256 KiB |
| A file of 386 MiB that is no roster | 786 | 10 | Sheets are read row by row |
| `order create` with a roster of 60,000 certificates | 174 | 122 | The same |
| With 600,000 | 1,584 | 1,125 | The same |

A batch of 4 MiB already takes an hour at 9.6 kbit/s, so a larger one has little use.

**Not done.** A roster of 600,000 devices cannot fit: its decoded certificates alone exceed the cap. Each command would have to
reduce the rows as it reads them. Only administrators' machines load rosters, so the limit stays at 2^20 devices.
