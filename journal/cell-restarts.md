# A cell's key over a restart

Figures are simulated at 20% loss, for two cells of 20 stations on 9.6 kbit/s, unless they are marked real.
In `cell-base` and `cell-stations`, the bases or all stations lose power for 10 s, and 20 orders follow at 6 a minute, from 5 s after the start. That is 800 deliveries for each seed.

## The problem

A station decoded nothing until its own handshake and join, which take 1.6 to 2 s of air time. Twenty need 40 s of a channel that random access can fill only to 60%, and the replay waited for most of them.

The limit is one request and a share of a broadcast for each station: 20 × 0.09 s ÷ 0.8 ÷ 0.6, or about 4 s, after a beacon that comes within 4 s. A restarted station then waits at least 10 s for the witnesses' heads, which is a safety wait.

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| The key after a restart of the base | Its successor, by HKDF, synced before its use | The same key with reserved packet and block numbers. A station of the fourth release would go on decoding without a link, which is B2003 again, and all would dial within 3 s of the reset. It also needs a rule for a reservation that runs out while the disk fails. With a key for each run, such a station sees what it saw before. |
| A recording at a restarted station | The base broadcasts the station's nonce | A time in each beacon: a station without a real-time clock restores the time of its shutdown, at which the recording is fresh. A saved packet number: the recording is newer. |
| Revocations that a station lacks | The answer has the base's head, and the rule is that of a link | Saving the key only after the revocation is on disk would miss a restored image. |
| A restored base | It needs its registration confirmed, and the same epoch and fence | The epoch alone misses an image of the disk, which would use a successor twice. |
| Holders that a crash has kept from the disk | They get no answer and join by a link. A rotation replaces a resumed key | A welcome that waits for the sync would stop a cell whose base has a hung disk. |
| Repairs without a link | Datagrams under a key of the pair | More shards in their place cost air time for every block, and cannot bridge a fade. |
| The link | The base assigns each listener a time, and a full channel defers it | Random times overloaded the channel together with the starts. |
| A resumed snapshot of a station | The answer has the base's time, and a station that is behind waits for a link | Without that, the replay would repeat commands before any link had probed the clock. |

A hostile base gets nothing from this. An answer counts as a join toward a fault, the wait for answers is not renewed by further restarts, and a deferred dial holds only while that base is the best one.

## What each step gained

Missed deadlines. Each row includes the earlier ones.

| Step | `cell-base` | `cell-stations` | Seeds |
|---|---|---|---|
| Before | 1,293 | 1,173 | 6 |
| Successor, signed requests, answers, assigned dials | 40 | 173 | 6 |
| Dials and questions to witnesses yield until the answers and the replay have ended | 12, the last order after 24 to 64 s | 12 | 16 |
| Requests of 53 bytes in place of 113, no close packets, and blocks collected before the answer | 0, after 7 to 21 s | 2 | 48 |

Harder fleets then showed three defects. The first two rows are totals of 6 seeds before the change and 8 after it.

| Fleet | Defect | Change | Missed |
|---|---|---|---|
| Stations restart in 30 orders a minute | No link paced the repair requests, which offered the channel 1,400% | A budget for them; a full channel defers the dials; older blocks are replayed in place of repaired | 16,954 to 496 |
| Stations return after 400 s | The same | The same | 1,422 to 266 |
| The base restarts in 30 orders a minute | Short live blocks filled the channel, and the replay starved | Backlog orders fill live blocks; then a backlog block gets 2.5 s between two live ones | 2,181 to 1,703 to 1,242; with the second alone 1,557 |
| 50 stations restart | The base probed all its dead links | It discards the link of a new listener | 60 to 40 |

Wrong guess: that the nonce would be the cheap part. With signed requests the first 20 s were offered 170 to 210%, and a third to a half of that was questions to witnesses, which the first answers had released.

## Results

| Fleet | Missed before, 6 seeds | Missed now, 8 seeds |
|---|---|---|
| `cell-base` | 1,293 | 0 |
| `cell-stations` | 1,173 | 2 |
| Both restart | 1,197 | 0 |
| Both restart, 50 stations on 60 kbit/s | 6,471 | 0 |
| The base; all stations, 50 stations on 9.6 kbit/s | 8,157; 8,805 | 2; 40 |
| The base; all stations, in 30 orders a minute | 15,641; 17,406 | 1,242; 361 |
| The base is off for 120 s, which makes about 400 misses of each seed unavoidable | 6,068 | 4,210 |
| All stations are off for 400 s | 11,222 | 111 |

Real daemons, `BenchmarkRadioRestart`, one run of 20 stations on a busy machine, with 6 orders at 12 a minute from 5 s after the restart:

| Restart of | At the last station: median, worst | Every station has a link and is served |
|---|---|---|
| The base | 5.0 s, 8.1 s | 140 s |
| All stations | 11.1 s, 21.1 s | 171 s |

The process tests of cells also passed with bases of 29166018 and new stations, and with a new base, one new station and three of that release.

## The gain for restarted stations was unsafe

The figures above for restarts of stations rest on a bug: their bounded wait timed out while they yielded the channel, so they acted without asking a witness ([B3604](bugs/B3604-wait-timed-out-without-air-time.md)). The timeout now restarts while a station has no air time.

One cell of 20 stations on 9.6 kbit/s, with 4 orders from 5 s after the start, which is 80 deliveries for each seed:

| Rule | Restart of the base: missed | Restart of all stations: missed, last order | Seeds |
|---|---|---|---|
| The wait times out regardless (unsafe) | 0 | 0, 18 to 28 s | 6 |
| The timeout restarts without air time; 6 unanswered datagrams end that | 0 to 4 | 63 to 77, 114 to 161 s | 6 |
| The same, but not for the wait that a listener's link begins | 0 to 3 | 63 to 78, 113 to 227 s | 12 |
| Also 2 datagrams after the answer, outside the budget | 0 | 60 to 73, 117 to 223 s | 12 |
| 4 such datagrams | 0 | 52 to 68, 126 to 225 s | 12 |
| 8 such datagrams | 0 | 32 to 52, 117 to 248 s | 12 |
| **4, and 8 unanswered ones (chosen)** | 0 | 55 to 74, 109 to 240 s | 12 |

Eight were rejected: a station could spend all its attempts in the congestion that they cause, and then time out. Not yielding during the wait, alone, gained nothing beyond the spread between seeds.
Requiring a link first was rejected too, since the base also controls the air time of a station with a link.

## What stands in the way

- Each restarted station needs its own answer from a witness, within the air time that the base leaves. One answer of a witness to the nonces of a whole cell would remove that cost.
- A second base has its own key, so a takeover is as slow as before. Stations would need a key of each base in advance.
- During a long outage of the base, the stations fetch from their witnesses, which overloads the channel and delays the answers by 15 to 30 s.
- A restart in a burst that already takes 85% of the channel leaves no room for the replay.
- Starts still take 4 to 6 minutes to be confirmed, since each station asks three witnesses.
