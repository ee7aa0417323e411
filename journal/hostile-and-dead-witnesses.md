# Hostile and dead witnesses

All figures are simulated, at 20% loss. The lab's `--witnesses`, `--last-witness` and `--kill-witnesses` derive each case, and its control, from a scenario.

## One lying witness of four

[Standby links](standby-links.md) had doubled the misses on slow links under a lying witness. We used `insiders` cut to 278 peers, 140 of them NB-IoT and UHF, with 100 old orders.
Traces showed three causes.

- A standby link was a full link. Half of the slow peers thus had one more lying neighbor, whose false digests drew invented listings: 190 kB at 50 NB-IoT peers, against 26 kB of notices.
- Its offers counted as notices, so a false age made each order overdue at once, and the first requests went to the liar.
- After a station had closed the link for waste, it dialed the same witness again, because any notice reset the backoff.

| Seeds 1, 2, 4, 5 | Small orders missed | Bodies missed | kB received, NB-IoT |
|---|---|---|---|
| honest witnesses | 2 | 23 | 314 |
| one liar | 12 | 51 | 338 |
| offers and digests ignored on a standby link | 13 | 30 | 329 |
| also, a withholding witness is replaced | 10 | 22 | 323 |
| also, its requests are ignored (dropped: no gain) | 10 | 19 | 323 |
| without the last row, and the liar adapted to use only notices | 23 | 23 | 323 |

Nearly all the small misses were on seed 1, whose burst saturates UHF. The three that we traced were at peers with no link to the liar. They ended with later changes to the scheduler.

| Last witness, with those changes | Bodies missed on seeds 1 to 6, all on slow links | Small orders missed |
|---|---|---|
| honest | 0, 5, 1, 0, 0, 0 | 0 |
| `lie` | 0, 1, 1, 1, 1, 0 | 0 |
| `censor` | 0, 6, 3, 0, 1, 1 | 0 |
| `drop` | 0, 6, 1, 0, 0, 0 | 0 |
| `delay` | 0, 0, 1, 2, 0, 1 | 0 |

No run had a violation. The liar still costs an NB-IoT peer 3% more bytes.

## Killing all witnesses

We had blamed the kill for 19 late bodies and 373 handshakes a second in `basin-flood`. That was wrong: there had been no control.
A quarter of the fleet with two witnesses gives each witness its full load. The runs have seed 1 and no 64 KiB order, and their forgers, replayers and leeches only drop.

| | Missed | Handshakes a second | Witness work: Mbit/s | Share of a core |
|---|---|---|---|---|
| control | 3 bodies on NB-IoT | 371 | 5.5 | 29% |
| killed at 45 s, started at 105 s | 3 bodies on NB-IoT | 371 | 5.5 | 29% |
| control, with no hostile peer | 1 body on NB-IoT | 35 | 2.2 | 14.5% |

The kill added no miss, but made one that we compared 7 s later. The peak precedes the kill, and **exceeds the targets of 2 Mbit/s and 10%**. Witness work here is every packet to or from a peer other than a neighbor, with acknowledgements and bootstrap queries.
Much of it comes from droppers: their cores receive nothing, so they all turn to the witnesses. A backoff of the probes of a silent source saved a quarter of the bytes, but only against that attacker, and broke two tests. It was dropped.

The return did cause a storm where the budget for answers was short. With a twentieth of the peers and of that budget, the peak rose from 12 handshakes a second to 33.
The first relayed proof had restarted every peer's quick queries, and the fourth unanswered one opens a link. Slow retries after that hint give 17.
Our first guess, a minute without standby links after a return, gave 50 alone and 20 with the slow retries, and was dropped.

## Bytes without witnesses

`idle` at scale 0.5, seed 1, uses 57 to 59 MB a month at metered peers and 95 to 120 MB at others behind NAT. At scale 0.15 it uses 63 to 67 MB and up to 134 MB.
The report multiplies one hour by 720, and so also the 13 kB that a metered peer spends once, in the five minutes after the kill. Five minutes without an order cost 45 to 47 MB a month.

In `regional-rejoin` at scale 0.1, seed 1, returning 4G and LTE-M peers receive 1.30 and 1.19 bytes for each one delivered without witnesses, and 1.31 and 1.21 with them.
The last are complete after 4.7 and 15.9 s, against 4.5 and 15.4 s. Other peers send 12% more. The control keeps the half of the witnesses that the scenario leaves alive.
`hostile-hubs` at scale 0.5, cut to 240 s, misses 738 and 624 deadlines on seeds 1 and 2 without witnesses; the first release missed 2,637 to 9,935.

## The overlay's guesses stay

| Disabled | Missed in `hostile-hubs` without witnesses, scale 0.2, seeds 1 to 6 | Slowest small order after a power cut, s, with witnesses |
|---|---|---|
| nothing | 212, 264, 347, 360, 313, 212 | 7.8, 3.2, 7.9, 2.6, 2.4, 5.3 |
| starvation test | 257, 226, 401, 466, 464, 406 | 7.8, 4.8, 9.6, 2.0, 2.9, 8.9 |
| replacement of silent links | 162, 299, 371, 343, 265, 209 | 7.8, 6.5, 11.3, 2.0, 4.4, 10.9 |

The second fleet has 1,200 peers of `basin-flood`, with 41% hostile hubs and 60% hostile routers, and 30% of the honest public relays lose power. Each removal is worse on four of its six seeds, and better on one.
The starvation test also saves a quarter of the misses without witnesses. `eclipse` at scale 0.08 shows no difference.

## Smaller changes

- An overdue body is asked of a witness that has named it, in the first round. Its slowest delivery in a test fell from 12.6 to 8.8 s, and the misses of `faults --seed 8004` on fast links from 9 to 5.
  Seed 8012, with round trips of 2.5 s, went from 8 to 6, so both still fail.
- A starting slow peer closed the visit on which a witness pushed to it, although all its neighbors had died. It now keeps it. 300 schedules of `faults --slow-links` missed 80 deadlines instead of 103, which is near the spread.
- Standby links no longer wait for the end of a catch-up: 94 misses instead of 106, also within the spread, and one condition fewer. We tried it because a change had made seed 8 fail.
  About 1% of those schedules have a late small order, before and after. The one that we traced lost all six links within 14 s.
