# The cap on hostile traffic

**Problem.** The scenario format caps unrequested hostile traffic at 15% of each victim's downlink, and lets `replay`, `leech` and handshake floods send one
packet a second within it. A weaker attacker flatters the results, and a stronger one fails the product unfairly.

**Check.** The census that counts each victim's hostile links was reviewed by someone who did not write it, with counters on every attempted and sent packet.
All figures are simulated: `basin-flood --scale 0.04`, from 20 to 60 s, one run each, with 800 bytes for a dial.

| Variant | `uhf`: mean share, and highest | Dials sent to `uhf` | `nb_iot`: mean, and highest | Last large order at `uhf` |
|---|---|---|---|---|
| Equal rates for the counted links; dials get half, by their expected rate | 5.6%, 13.9% | 32% | 1.9%, 15.6% | 418 s |
| One bucket for each victim, handed out in whole packets | 7.3%, 17.5% | 31% | 1.9%, 15.4% | 435 s |
| Dials draw on that bucket too (current) | 10.5%, 17.7% | 77% | 2.0%, 15.4% | 452 s |

**Verdict.** Counting links held the cap, and met the format on every faster link: one packet a second on each link, and 794 of 800 forgeries a second
(`forged-flood --scale 0.1`: 2,000 of 2,000). It was too weak on `uhf`, the only slow group that can be dialed. Half of the cap was reserved for dials, which used
a fifth of it. The rest, split equally, was under one packet a second for a link, and what a link left unused was lost.

- A mean below 15% is right where a victim has few hostile links, since one packet a second is then the tighter limit. That explains `nb_iot`.
- Shares above 15% over 40 s are the bucket's depth and an overdraft, 1.6 points each on `uhf`. They shrink with the length of the period.
- No deadline was missed in any of the three runs.

The token bucket was checked independently against the scenario format: it is at least as strict as the census for every victim.
