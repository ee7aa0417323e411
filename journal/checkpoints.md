# Checkpoints

Figures are simulated, at 20% loss, unless stated otherwise.

## Problem

`hostile-hubs` missed 9,195, 12,134 and 1,452 deadlines on seeds 1 to 3. A station whose neighbors were all hostile had no evidence of it.

## Choices

The first four were decided by calculation; only the chosen option was built.

- **Which witness a peer follows.** If each follows a fixed one, relays must carry all streams: 200 bytes for each tick of eight witnesses, about 100 MB a month.
  Otherwise a stream does not get through a sparse honest overlay. Instead a peer anchors every witness and takes whichever stream its feeder has.
  A hostile feeder can then choose a hostile witness, so peers also audit the others directly.
- **Relay only what is satisfied.** A relayed proof is then a claim to every header, and a witness's invented order stops at its own subscribers.
- **A signed datagram, not a handshake,** for direct questions: one signature and at most 305 bytes.
- **An additive 32-bit sum, not a hash.** Orders are signed minutes before they are published, so a peer often has one inside a checkpoint's range
  that the witness lacked. A sum lets it subtract its latest arrivals, and remember a permanent difference.
- **12 s between the ticks of a metered peer,** with a request for each lost one. In a trace of LTE-M peers, that cost about 6 and 2 B/s. With 20 s, the 40 MB budget would be within reach,
  but a feeder's silence would be noticed only after the 20 s target, and too late for NB-IoT's deadline.

## Results

Full size, seeds 1 to 5. No run missed a deadline.

| scenario | slowest small order, s |
|---|---|
| `hostile-hubs` | 12.0, 14.3, 15.2, 28.0, 8.5 |
| `hostile-hubs-turning` | 21.8, 16.8, 16.1, 18.4, 20.9 |
| `hostile-hubs-full-witnesses` | 14.4, 10.5, 21.8, 17.6, 17.4 |
| `hostile-hubs-only-witnesses` | 13.4, 14.3, 13.5, 21.0, 9.9 |

Five of these 20 runs exceed the target of 20 s. In a slightly earlier build one did, with 23.0 s. The 28.0 s, at a tablet, was not traced.
On 400 real processes, `hostile-hubs` missed nothing and took 5.1 s, against 6.5 s simulated. Its fast peers took 2.3 to 4.0 s instead of 0.4 to 1.7 s, on 8 overloaded cores.
`insiders` at scale 0.1, cut to 160 s, missed nothing at 100 kbit/s or more on five seeds, and 5 to 30 deadlines on slower links.

MB a month of LTE-M and NB-IoT peers in `idle-carrier-nat` at scale 0.15, with droppers for its censors, seed 1:

| | 25 s NAT | 150 s NAT |
|---|---|---|
| no checkpoints | 68, 72 | 37, 36 |
| checkpoints, and an eighth of the periodic digests | 82, 95 | 50, 54 |
| also only six open mappings, and no probes while proofs arrive | 71, 78 | 51, 53 |

The unchanged scenario at scale 0.3 now gives 67 to 72 and 83 to 87 MB, and 46 to 53 and 55 to 58 MB. So three of the four budgets are missed.
In `idle` at scale 0.25, the first hour without witnesses costs metered peers 60 to 68 MB a month, against 56 to 58 in the first release.

Proofs take 2% of the bytes that a UHF peer receives in a burst. On `basin-flood` at scale 0.01, shortened and with three times the slow peers,
ten seeds missed 21 deadlines with checkpoints and 14 without, all on slow links.

## The overlay's guesses stay

We expected to delete them. They still matter where no witness is within reach.

| removed | scenario | missed with it | without it |
|---|---|---|---|
| starvation test, and replacement of silent links | `hostile-hubs` with dead witnesses, scale 0.25, ten seeds | 14,859 | 22,790 |
| test of total silence | `partition-churn`, scale 0.1, five seeds | 0 | 3 |

The first release misses 15,055 on those ten seeds, and a later build with the guesses 19,770. Single seeds range from 161 to 3,892, so none of these sums
is clearly apart from the others. With live witnesses, the removal raised the slowest order from 6.3–14.9 s to 13.4–22.0 s. The test of silence is only suspended while proofs arrive.

## What failed

| symptom | cause and change |
|---|---|
| Three local peers linked only to their bootstrap peer | Its reply to a query marked the sender as contacted, which voided the proof that it is public |
| A peer polled its only witness every second | Each answer reset the backoff, although the proof stayed unsatisfied |
| A station repeated a one-shot command in a test | An idle checkpoint names hour-old orders. A restored witness fetched one as a live order, and so dated it as new. Such offers now have the age of the live deadline |
| A peer stayed unsynchronized after its witnesses had recovered (real processes) | They had moved, and a recovering witness was as silent as a dead one. It now refuses, and is recognized by its keys |
| 37.9 s in `hostile-hubs-only-witnesses` | Old failures excluded three of six witnesses, and the backoff began after 3 s |
| 23 misses on five seeds of 170 peers with censors and one censoring witness of four | Audits were 30 minutes apart. With one every 8 s in a burst, 2 are left, of up to 34 s |
| Stations whose round trip grew from 50 ms to 3 s never reached a witness | Only successful attempts corrected the overlay's round trip. The witness's answer now does |

## What is left

In `basin-flood` at scale 0.05, the busiest witness gave 984 answers in 10 s, about 1.3% of its uplink. Two fifths went to hostile peers that discard relayed proofs.
At full size that demand exceeds the budget of 6%, so audits are dropped, and a surrounded peer may need the link of its fourth round. That size was not run.

Five runs with lying hubs and one lying witness of four did not finish in 25 minutes, so that case was measured only with [standby links](standby-links.md).
