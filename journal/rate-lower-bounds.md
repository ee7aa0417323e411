# Every rate sample is a lower bound

All figures are simulated. "Before" is 593c00c. "After" is bd779b3; tables marked * used a draft that also verified a stated relay rate after 7 s instead of 20 s.

## Problem

A round of trains was conclusive if its sample lay far below the partner's claimed rate. Overstated claims left hubs at a hundredth of
their uplinks, after three patches. A fade into a short queue added no delay, so it was never detected (`random-fleets.md`, open causes 1 and 2).

## Decision

Samples only raise a verified estimate, and claims only cause more trains. A backlogged uplink grows from the bytes that it sends.
Only a queue that all links share lowers an estimate; it shows as delay, or in the spacing of the datagrams that arrive.

| `faults --seed` * | violations (at 4e18e49, each had `skipped`) | missed | from 100 kbit/s |
|---|---|---|---|
| 2046 | 0 | 9 | 0 |
| 2070 | 0 | 21 | 14 |
| 2093 | 0 | 85 | 0 |
| 2189 | 0 | 40 | 3 |

These seeds were not run at 593c00c, so other commits may share the credit.

| missed at `--scale 0.15`, seeds 1 and 2 * | before | after |
|---|---|---|
| `undeclared-links` | 0, 0 | 0, 0 |
| `fading-links` | 45, 0 | 20, 0 |
| `slow-burst` | 0, 35 | 0, 44 |

Fresh fleets show no gain. Of seeds 7100 to 7139 (7119 exceeded 400 s), 22 passed before and 21 after, with no violation.
Misses rose from 1,949 to 2,995; without seed 7122 they fell from 1,783 to 1,472.

At full size *, seed 1 of `undeclared-links` missed nothing, and each class's bytes were within 1.07 times those with exact declarations.
Seeds 1 to 3 of `fading-links` missed 139, 0 and 8 deadlines, all of large orders below 100 kbit/s.

## Open causes

- **Seed 7122 went from 166 to 1,523 misses**, all large orders on slow links. Its 1,644 peers at 27 kbit/s have a queue of 120 ms, shorter than a packet,
  and state 3.2 times their rate. This was not traced.
- **The MTU measurement is slow behind a full uplink.** In seed 2070, leeches fill it while the MTU falls to 583. A probe takes 2 to 4 s, and peer 332
  claimed 1,200 for 70 s more. Neighbors can also cause only one measurement an hour, so peer 346 stayed at 760. The seed now passes; see `link-acceptance.md`.
- **A faded public relay is overloaded for a minute.** In seed 2189, peer 282 finds its 18 kbit/s in 3 s, but is sent 1.4 to 4.5 times that for 60 s.
- **A fade into a short queue can still take a minute to detect**: 57 s at peer 96 of seed 2070.

## Failed attempts

- Verifying a stated relay rate after 7 s failed six tests, and no gain of its own was measured.
- A holdoff for MTU measurements that doubles from 10 s, instead of one hour, still left 9 misses at 702 kbit/s in seed 2070.
