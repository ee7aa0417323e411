# Bursts on 9.6 and 25 kbit/s

This design, with many sources for each slow peer, is in commit 46a5671. [One feeder](slow-feeder.md) replaced it.

## Problem

The first shard protocol met its targets on the faster links, and missed 2,970 deadlines on 134 UHF peers (`basin-flood --scale 0.04`).
A trace showed honest neighbors offering twice the link's capacity, and half of the packets dropped at its queue.

There is almost no slack to begin with. At 50 orders a minute, one copy of each envelope is 45% of a 9.6 kbit/s downlink, announcements 12%,
and attackers may take 15%. Bodies must then arrive at half the link rate overall, and a piece costs 1.25 bytes for each byte at an MTU of 576.

All figures are simulated, on fleets of about 500 peers with `basin-flood`'s events and 50 to 700 peers of the slow class. Single runs are noisy.

## What worked

| step | effect |
|---|---|
| Meter the downlink, and grant pieces only at the rate left over; longer timeouts and a repeated acknowledgement on slow links (measured together) | UHF misses 1,093 to 148 |
| Pace requests, one announcer at a time, none while the downlink is full; pace envelopes at the sender (together) | 118 to 60; p99 of small orders 32 s to 17 s |
| A window of 4 pieces instead of 3, and later 6, so retransmissions do not idle the link | 60 to 13 |
| Strict priority between fetches. Each had computed its own window, so a 64 KiB body could starve a 4 KiB one (with a larger margin for the last fetch) | NB-IoT misses on three seeds 13, 8, 7 to 2, 5, 3 |
| Halve the pushes while bodies are pending | NB-IoT misses 36, 9, 4 to 2, 5, 3; p99 of small orders 11 s to 13 s |
| Withdraw requests once the envelope has arrived, and let the sender abandon its fragments | worst small order 54 s to 30 s |
| Postpone requests while other envelopes keep arriving | misses on five runs 23 to 0 |
| Bound the retransmission timeout by the recent peak round trip | the same runs: 23 to 12 |
| Five useful links at a leaf instead of three, not counting stallers | misses with 45% hostile relays 173 to 66 |
| Ask other relays when every source has failed | worst NB-IoT body on two seeds 209 and 229 s to 159 and 152 s |

The collapse had one cause in several forms. A late envelope looks lost, so the peer asks another neighbor. That copy makes the next envelope late.

## What did not

| attempt | result |
|---|---|
| Unreliable pushes for a peer with two sources | 4% fewer bytes, but the worst small order went from 25 s to 37 s |
| Announcements batched for 6 s instead of 4 s | no gain in bytes; worst UHF small order 22 s to 31 s |
| Treating all sources as equal for a slow peer, since any can fill its link | more grants went to stallers; UHF misses on three seeds 1 to 24 |
| A loss margin for every late fetch | helped the tail, but cost capacity: NB-IoT misses 4 to 17 on the tightest seed |
| A separate meter for envelopes that gates repeated requests | within noise once requests were withdrawn |
| Requesting after 3 s instead of 5 s | collapse returned: worst order 47 s |

A wrong guess cost several rounds: that the remaining misses were a matter of capacity, and so of constants. Traces of single peers
found the starved fetch and the stranded one in minutes.

## Second pass: from tens of misses to a few

At full size the result above still missed 8, 80 and 102 deadlines on three seeds. Miss counts are too noisy to tune on, so this pass counts the pairs
that end **within 0, 3, 5, 8 and 12 s of their deadline**, summed over eight seeds on fleets with 500 NB-IoT or 250 to 400 UHF peers.
Each row has the steps above it. The seeds changed once, where marked, and the same configuration varies by about a third between builds.

| NB-IoT, large orders | 0 s | 3 s | 5 s | 8 s | 12 s |
|---|---|---|---|---|---|
| request window, announcements in phases, and the [traffic cap](traffic-cap.md) held for every victim | 41 | 104 | 189 | 406 | 919 |
| loss margins only below 3 s of backlog; a standing queue of half a round trip | 18 | 53 | 95 | 272 | 723 |
| margins by age and retries; steadier subscriptions; links that waste the downlink closed | 7 | 24 | 61 | 191 | 569 |
| the same, on other seeds (two hard ones in place of two easy ones) | 14 | 34 | 75 | 216 | 712 |
| a window of 1.3 round trips instead of pacing, and a sender that tolerates that queue | 8 | 26 | 39 | 125 | 553 |
| margins in two passes: at-risk bodies first, spare room last; starvation test; six useful links | 4 | 12 | 30 | 130 | 558 |

After that, on the six hardest of those seeds: 4, 17, 43, 143 and 600. A count of pieces after each grant, which reveals the loss of the last one, changed little by itself
(5, 12, 34, 129, 572), but allowed smaller margins (3, 10, 21, 94, 469).

Measured alone, at the step where each was added:

| change | without | with |
|---|---|---|
| Request window, oldest first, and no pushes while behind (with phased announcements): UHF small orders within 5 s, for each 1,000 peer-runs | 7.3 | 1.0 |
| Closing wasteful links: NB-IoT large orders within 3 s; received over delivered bytes | 45; 1.57 | 30; 1.49 |
| A margin for bodies aged 8 to 26 s: the same count | 69 | 30 |
| Second retransmission of an envelope sent twice: UHF small orders within 8 s | 18 | 9 |
| Starvation test: NB-IoT small orders missed; last catch-up in `basin-drill`'s valley at scale 0.1, two seeds | 3; 43 s and 30 s | 0; 31 s and 28 s |
| Seven useful links at a leaf instead of five: NB-IoT small orders within 5 s | 18 | 3 |
| One push instead of two for LTE-M and satellite: worst byte ratio; last small order | 2.22; 2.7 s | 1.94; 2.9 s |

The largest single misses, 50 to 140 s, were not about rates at all. A leaf with four useful links lost all four in the power cut. Its droppers answered
probes and a staller kept announcing, so no check fired until the dead links timed out. The same fault delayed a peer by 17.7 s after a partition on
[real machines](cluster-drill.md).

| attempt that failed | result |
|---|---|
| Pull only, without any push, on UHF | small orders within 5 s of the deadline: 2 to 10 |
| Pull only on NB-IoT | 12 small misses, and large misses more than doubled |
| Reliable pieces on NB-IoT | 6% fewer bytes, twice the misses: the last piece waits for the sender's timeout |
| One source at a time | misses 81 to 122 |
| Oldest body first, which is earliest deadline first | misses 9 to 11, and the median large order went from 15 s to 31 s |
| No headroom for envelopes on UHF, with pull only | no large misses, but 20 small ones |
| The first retransmission sent twice as well | no gain, and 2% more bytes |
| A window that shrinks with the recent envelope load | within 5 s: 43 to 24, but more late small orders; not kept |
| On UHF: a window of 9 pieces, a third acknowledgement, or cancelling pushes earlier | no gain, and the window caused 13 small misses |
| Shorter request timeouts, or announcements every 3 s | within noise, or worse |

Wrong guesses. Three sweeps of constants changed nothing, because the worst peers were those whose attackers exceeded the format's cap: 28% of the downlink instead of 15%.
The two passes of margins had a bug that only a full-size run showed: a full window skipped the search for new sources, so one UHF peer in 16,800 never got a body whose last source was a staller.
And the first rule for waste closed links to honest hubs, because an envelope that was requested after its announcement counted as a repeat.

Closing wasteful links helps only against attackers that stop when their link is gone, as the lab's do for peers behind NAT. One that keeps sending to the address still takes its share.

## What is left

[performance.md](../docs/performance.md) has the counts at full size. In the hardest busy period, the mean NB-IoT peer finishes 13 s before the deadline, and
by estimate one without any loss would finish about 16 s before it. Each repair takes 6 to 7 s and a dead hub about 15 s, so the share of late peers falls by only a factor of
three for each 3 s. Among 3,360 peers, a few draw two such events.

Not tried: pushing the first pieces with the envelope, which would save one round trip (about 4 s, or a factor of four), and filling the third packet of a piece with
the next piece (4% of a UHF link).

Misses at full size, by seed:

| commit | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| 42d780f, before this pass and with the old traffic cap | | 80 | 8 | 102 | | |
| fe6255a | 1 | 6 | 7 | 24 | 4 | |
| c7a713d | 5 | 5 | 7 | 11 | 1 | 0 |
| 4adef3b | 4 | 8 | 14 | 11 | 2 | 0 |

The last commit limits how often a withheld order starts the starvation test. Its slowest LTE-M, 4G and NB-IoT peers (11.6, 4.5 and 42 s) are worse than before
(2.3, 2.2 and 36 s), but that budget was not the cause; see [peers with few honest links](overlay-honest-links.md).
