# Start storms

## Problem

With [the ephemeral key](starts.md#an-ephemeral-key-for-the-answers), a real witness needed 25 s for 60,000 starts, and 35 s after its own restart. The target is 20 s.
In the simulator, 99% of a restarted fleet were confirmed after 17 s against 15, and 7,500 of the 8,000 starts of `mass-wipe` timed out.

## Roofline of one witness

| Resource | For each start, at 20% loss | For 60,000 |
|---|---|---|
| Key agreement with the ephemeral key | 85 µs in the standard library, 56 in CIRCL's assembly (real, Xeon) | 5.1 or 3.4 s |
| Check of the token's signature | 95 µs in either | 5.7 s |
| Key agreement of the link keys, after the witness's restart | as the first | 5.1 or 3.4 s |
| Uplink of 20 Mbit/s | 160 bytes and their headers | 6 s |
| Disk | 0.5 kB, in at most 50 syncs a second | never binds |
| Repetitions of the last stations | 5 or 6 rounds of up to 1 s | 5 to 7 s, whatever the witness does |

The system calls were batched already, and took 8% of the profile, against 60% for public-key work and 6% for the collector.
So the limit is about 12 s, by the uplink and the repetitions, if only one key agreement remains.

## What each change gained

- **CIRCL on amd64.** A third of each key agreement, also in handshakes. It has no assembly for ARM, which keeps the standard library.
- **Saved keys.** A witness saves each shared key with the token, encrypted under a key from its own link key and the station's certificate. That removes the third row,
  and lets a restarted witness name delays at once. Deriving the keys while idle would not help witnesses that return last.
- **Deferred checks.** A busy witness confirms the token of an authenticated sender, and checks the signature later, or before it states the token. It keeps the previous tokens until then,
  which answers the earlier objection that a stolen unit could erase the evidence. A first token is always checked. Batch verification was rejected: it accepts other signatures than a station does.
- **Draining the socket.** Each batch of 64 packets was followed by 5 ms of queued starts. Full batches are now read for 2 ms first.
- **Source addresses.** On the default wildcard listener, each new sender cost a lookup in the routing table, and the table held 8,192 senders. So a witness with several addresses answered a queued start from the wrong one.
  The benchmark had hidden both with its single socket. It now gives each station an address, and repeats requests on the product's schedule.

The real benchmark measured these only together, in three alternating runs on an idle EPYC. The CPU time omits the deferred checks.

| 60,000 starts | Last, s: 9d219d98 | a9fb0169 | CPU for each, µs | Socket drops, thousands |
|---|---|---|---|---|
| known stations | 25.3, 22.9, 20.4 | 19.0, 19.4, 18.4 | 270 to 316, then 176 to 195 | 337 to 396, then 1 to 24 |
| after the witness's restart | 32.0, 29.8, 27.9 | 22.4, 21.3, 29.6 | 382 to 431, then 255 to 291 | 144 to 508, then 14 to 272 |
| new devices | 37.7, 31.0, 33.1 | 34.1, 32.4, 34.1 | 430 to 540, then 398 to 457 | 588 to 625, then 0 to 3 |

In the second row, each store still checked the deferred token of the round before. A token may now follow up to two unchecked ones. On a loaded Xeon that took 21.5 s and 233 µs, beside 20.6 s and 193 µs for known stations (one run).

A later benchmark alternated a9fb0169 with that change, on an idle EPYC. No run lost a confirmed token in the kill. The first two rows overlap, so it shows no gain there, and the 29.6 s above were probably the host's.

| 60,000 starts, last, s | a9fb0169 | 32730106 |
|---|---|---|
| known stations | 19.4, 17.0, 21.5 | 18.1, 18.7, 15.0 |
| after the witness's restart | 19.9, 18.1, 16.8 | 19.6, 20.5, 17.5 |
| under a flood | 21.5, 22.6, 22.9 | 18.4, 17.7, 20.0 |
| new devices | 35.2, 35.3, 37.4 | 34.5, 31.4, 27.7 |

What remains above 20 s is the 5 to 7 s of repetitions after the 99th percentile. Second copies of the short answers, or a new backoff after a named delay, were not tried.

Below is `fleet-restart` with 3,000 stations, and witnesses with a twentieth of the CPU and of both link rates (simulated, seed 1). Each row adds to the one before it. Seeds differ by about 1 s.

| Change | 99% confirmed, s: LTE-M / NB-IoT | The witness's downlink is full for |
|---|---|---|
| Before | 17.2 / 15.9 | 12 s |
| Begun starts go first; a station marks its fourth read as spare | 16.8 / 18.0 | 12 s |
| No query for addresses before the first answer, no checkpoint with a repeated read; reads repeat more slowly once any witness names a delay | 16.5 / 16.3 | 4 s |
| More answers name a delay, by the position in the queue; fast stations open no standby link to a busy witness | 17.2 / 18.5 | 2 s |
| Deferred checks | 12.9 / 18.5 | |
| Slow stations have no spare and no slower reads | 13.4 / 13.2 | |

**The first guess was that the links bound.** Freeing them gained no time, because the CPU was full too. Without the spare requests, two seeds took 13.5 and 12.3 s, and without the slower reads 13.4 and 13.4 s.
Both rules were removed; a9fb0169 has them. The third and fourth rows stay for the downlink.

## The timeouts of a mass recovery

A wiped fleet needs 30 s of all uplinks for its orders, so no wait of 10 s can close its fences. But the end of the wait releases only new orders, and only a head of the last minute, or a postdated one, can outrank those.
So a witness that defers a comparison states a fingerprint of these heads. A station that has them has passed that rank. One that lacks them waits up to 25 s.

The wait does not end early, since a new command would then overtake older setpoints more often. The figures here count only the waits that lacked those heads. [A review](review-of-start-storms.md#the-count-of-timeouts) restored the full count, which is 690 of 800.

With 800 stations, a tenth of the witnesses' capacity and 400 orders, 415 starts timed out before. The fingerprint and a join through one witness while they are busy left 11, and awaiting the verdict before a comparison none.
That also cut the lists of heads from 3.3 MB to 0.4 MB at each witness.
A comparison that a change of links cut short began again only after a minute, which stalled a fence on one test seed. It now does after 3 s.

## The drops of the run with 20,000 processes

`BenchmarkJoins` gives one real witness 5,000 joining stations and then a burst. It dropped nothing, at 19 to 31% of a core, before and after these changes. So the drops were not reproduced, but that run's samples explain them:

| Intervals of 5 s in the burst | Count | Drops | The witness's CPU, median | Some task of the machine waited for a CPU |
|---|---|---|---|---|
| without drops | 56 | 0 | 42% | 46% |
| with over 5,000 | 20 | 225,468 | 28% | 72% |

The witnesses dropped packets while they got *less* time, among 200 processes on 8 cores. The lab now raises their priority, and its peers no longer write their logs while the core is locked, which the daemon never did.
Neither was run at that size. The profile also showed 13% in a search through the idle links for each packet, and 5% in one for each chain head at a lone witness. Both are gone.

## Other findings

- **`eclipse`** takes 8.5 s since fbc801bb: without a witness, a restarted station waits 10 s for the chain head, against removed keys. The previous release takes 8.4 s too. The 2.2 s are from before that rule.
- **K123.** A witness that had just started underestimated its uplink and refused a standby link, while its last claim said hub. The station then left it alone for up to 20 minutes.
  Every refusal now backs off from 40 s. Of 60 seeds, 3 were late before; of 199, none is.
- **K75** waits 2.5 s for the dial of the dead address, and then up to 1 s for a lost request. Ending the first wait sooner would widen K37 for new devices, so it stays.
- **K60** still misses on 5 of 300 seeds.
- **Old seal pages** are the subject of [retired-entries.md](retired-entries.md).
