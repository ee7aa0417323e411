# Bursts on 9.6 and 25 kbit/s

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

## What is left

At full size, with 3,360 peers of each class, `basin-flood` still misses some deadlines on these two classes; [performance.md](../docs/performance.md) has the counts.
There are two kinds. A body finishes a few seconds after its slow-link deadline, on a peer that attackers load or whose hub lost power.
Or a small order needs just over 30 s after several losses behind a full queue.

Not tried: filling the third packet of a piece with the next piece (4% of a UHF link), letting only a few neighbors announce promptly,
and serving bodies by deadline instead of smallest first.
