# Stalled API clients

**Problem.** 256 followers that never read took every slot of the consumers' `next`, and 16 concurrent records of 31 MiB exhausted memory.

| Option | Result, on real processes |
|---|---|
| A write timeout | Not built. It breaks `log` in a pager, and consumers still wait until it fires |
| A 4 MiB budget for blocked writes, closing the oldest at once | Built first. A burst of 300 readers got a healthy one closed. It also acts only after the memory is allocated |
| Slots that are taken before an order is read, and taken back after 0.5 s of stall if another request waits | Chosen. 4,800 stalled connections of eight kinds: peak of 86 MiB, and every order reached the consumer |

Parsing a record takes three times its size, so 32 MiB left no margin under 128 MiB. At 12 MiB, one at a time, 45 concurrent large requests peak at 97 MiB (63 without the JSON form of a rotation).

**Wrong guess.** `RLIMIT_DATA` seemed a fair model of a memory cap. It counts address space that is never touched, and a default build did
not start under 128 MiB, while the static one does. The daemon's tests therefore check peak resident memory.
