# Saturated witnesses

## Problem

300 wiped stations made no progress for minutes at witnesses with 2% of a core ([B1807](bugs/B1807-mass-recovery-collapses-witnesses.md)).
After a power cut of 20,000 real processes, 31% of the starts timed out, where the simulator had predicted 0.1% ([B1033](bugs/B1033-starts-time-out-after-a-power-cut.md)).

## The lab was wrong in both directions

- **Real witnesses did not run the daemon's socket code.** The link model was a `daemon.Socket`, which takes the portable path: one flush for each datagram, no timestamp and no count of drops.
  They also had a station's single thread. So they paid more for each datagram, and could not say that they were busy. They now read a loopback socket with the daemon's code, behind the model.
- **Simulated witnesses paid 3.5 µs for a datagram,** and saw no backlog. Two real measurements give 23 to 25 µs for each one that is handled or sent, apart from public-key work. They now pay a third of `verify_ms`.
  Other peers keep the old cost.

| Real witness, share of the samples (`perf`, loaded host) | Public-key work | Sending | Receiving, and the core | Collector | Scheduler and the rest |
|---|---|---|---|---|---|
| 2% of a core, 300 wiped stations | about 20% | 18% | about 20% | 10% | about 30% |
| `BenchmarkStarts`, new devices | 50% | 4% | about 25% | 9% | about 12% |

No function stands out beyond the public-key work, so nothing was optimized. The cost was in the number of datagrams and links: without a quota, the recovery cost a witness 5 ms for each station, and a start without a link costs 0.2 ms.

## What they were spent on

Counts at the witnesses, by kind, showed three causes.

1. **Every link was admitted.** Each brings a catch-up, a comparison and measurements, so the socket lost most packets of all of them. An initiation beyond the budget of handshakes was dropped in silence, and then repeated: up to 30 arrived for each response.
2. **After a power cut, the witnesses waited behind their own stations.** None serves a registration until the others have checked its disk. Those requests stood in the same queue, and counted only once the asker had answered in turn.
   So the witnesses were confirmed after 12 s, and all answers until then had to be asked for again.
3. **8 s after the last busy answer, every station opened two standby links.** It had not asked for a checkpoint while the witnesses were busy, so it could verify no relayed proof, and took that for an eclipse.

## Design

A dial states whether it can wait, in the field of its missing cookie. Earlier releases send zeros, which mean urgent, and treat the rest as a wrong cookie.
An overloaded responder answers *busy* before any public-key work, and admits such dials at a rate that halves while its socket is overloaded. [The manual](../docs/policy.md#starting) has the rules.

- **The dialer volunteers.** A class from the certificate would need the Noise message to be parsed without a budget, and is as unproven at that point. A dialer also knows why it dials, so the escape from a censor stays urgent.
- **Only established sessions use up the rate,** so an outsider cannot. It never falls below one link in 4 s. Whoever can overflow a witness's socket for good can hold the joins of new stations to that rate, where they had a share of the reads before.
- **No link is closed.** Closing the leaves' links was the first plan. Admission was enough, since a restart ends all links anyway.

## What each change gained

All figures are simulated unless marked, at 20% loss. Each row adds to the one before it. The fleets are scaled, with witnesses whose CPU and links are scaled alike.

**Power cut:** `blackout-drill` with 500 peers and no orders, witnesses at 2.8 ms for each operation. Seconds until the confirmation on LTE-M. Seeds differ by about 0.5 s in the median, and 2 s in the last.

| Change | Median | Last | Unconfirmed after 15 s, of 352 |
|---|---|---|---|
| The new cost model | 12.7 | 16.4 | 9 |
| Deferred dials | 12.9 | 19.4 | 9 |
| A witness's own witnesses go first, and are recognized by their saved keys | 8.9 to 9.5 | 13.1 to 13.7 | 0 |
| It sheds two in three datagrams from 0.75 s of backlog | 7.0 to 7.3 | 10.2 to 11.2 | 0 |

For the standby links, in the 40 s after the start: 1,655 dials and 17,800 initiations at first. Queries that resume earlier left 606 dials. Deferring those dials left 6,800 initiations, and both together 6,200.
That was measured with queries 6 s earlier. They now resume 4 s earlier, to leave the last starts more room.

**Mass recovery:** `mass-wipe` with 400 wiped stations and a tenth of its history, witnesses at 1.4 ms. The fence closes with the catch-up, whose tail waits for its first sample of addresses.

| Change | Median, s | Open after 25 s, of 400 |
|---|---|---|
| The new cost model | 10.7 | 26 |
| Deferred dials, with a backoff that doubles | 10.9 | 28 |
| A station with neighbors goes last | 10.7 to 11.2 | 9, 13 |
| The backoff is half of the wait so far, retries have no ping, and optional dials wait until the limit has ended | 9.8 to 10.4 | 1, 1, 0 |
| A digest follows the end of the catch-up at once (9.6 and 9.7 s without it on the same seeds) | 7.9 to 8.3 | 0, 0 |

**No relays:** in `TestSaturatedWitnessesServeAMassRecoveryAtTheirRate`, each of 40 stations needs a link to a witness that reads 20 datagrams a second. Its limit is 119 s.

| Change | Seconds |
|---|---|
| Before, from its count of datagrams | about 450 |
| Deferred dials | 233 |
| Priorities, the backoff, and retries without a ping | 115 to 155 on 6 seeds |
| No measurement on a link that was deferred, since each train overflowed the socket; and the prompt digest | 80 to 98 on 8 seeds |

**Real:** the tester's script had no recovery in 78 s. With deferred dials alone, 53 stations had recovered after 16 s and all after 32 s. With everything, 159 after 17 s; at a load average of 200, all after 38 s.

**On new seeds,** with a twentieth of each fleet and of the witnesses, one run each:

| Scenario | Result | Target |
|---|---|---|
| The power cut of `blackout-drill`, with 20 orders of up to 4 KiB after it | 0 of 696 starts unconfirmed after 15 s; the last took 11.6 s. Seed 1 had 9 before | 0.1% |
| The same | 7 missed deadlines on UHF, as before. The worst are bodies of 4 KiB, 1.4 s late | 0 |
| `mass-wipe` with a tenth of its history, 4 seeds | 0 of 1,600 fences open after 25 s | 1% |
| `mass-wipe` with its whole history | **7 of 400**; the 99th percentile is 26.8 s | 1% |

The other scenarios were compared once each, at 1 to 30% of their size. Only `basin-plan` missed deadlines: 556 before, and 518 after. Their bytes differ by at most 4%.
The last small order of `hostile-hubs` took 4.9 s instead of 2.1, which was not traced; its 99th percentile on fast links is 1.3 s against 1.2.

## Tried and dropped

| Idea | Result |
|---|---|
| Repeat a request only after the latest answer's delay | The median rose from 8.9 to 11.0 s, and 27 starts were late: the delay outlives the queue |
| Back off to 4 s after three silent requests to busy witnesses | No gain once dials were deferred, and a tail up to 2 s longer |
| Ask the same witnesses first at each start; widen to further ones more slowly | Within the spread |
| Charge a job 0.6 operations for its packets instead of 0.2 | No gain, and it would cap the real witness below its speed |
| Discard everything after 1 s in the socket | As good as shedding, but a witness with a constant backlog of 2.5 s became deaf, which a test of B1802 showed |
| Never shed the datagrams of other witnesses | They were confirmed 0.5 s sooner, and the stations were not |
| Charge no urgent session to the rate | Within the spread |
| Three times the CPU share for handshakes | The 99th percentile of the fences fell by 0.6 and 1.0 s, within the spread |

## The estimate of the uplink

A backlog in the socket looked like a queue in the access link, and its drops like congestion. For 3 s after a datagram has waited 100 ms, or a drop, no queue or loss lowers a rate, and no train refutes one.
A host that is too slow for a train without any backlog can still refute its rate at the routine verification.

## What remains

- New devices cost four public-key operations each, half of the profile, so 60,000 of them still take about 30 s at one witness (B1050). Deferring the check of a first token would let a false signature stand where no earlier token exists.
- A join needs a handshake, and those get 11% of a core: 300 a second at each witness, or 7 s for `mass-wipe`.
- With the whole history, a station that has just joined starts its catch-up on the visit, before it has neighbors. Those requests are most of the witnesses' link traffic from 4 to 16 s, and the last stations join late.
  A deferred visit that serves no catch-up until its sample has failed was not tried.
- Links that are open when an overload begins are not limited.
