# A forecast of the modem's queue replaced the window factors

All figures are simulated at 20% loss, and times are in seconds. "Last" is the mean over seeds of the slowest small order. Treat 2 s in it, and a factor of two in misses, as noise.
*Risk* is the sum over all bodies of exp(−slack / 4 s), with the slack limited to −3 s. It follows the misses with less noise: treat 20% as noise.
The fleets have about 100 peers, 60 of them slow: L is `basin-flood`, S is `slow-burst`, I is `insiders` and P is `basin-plan`. Commit fec57f45 has the switches.

## The problem

[Limits on the measured queue](queue-limit.md) had failed because that measurement is a lower bound and a round trip old, and because a lost request held its credit until its timeout.
The window made up for both with factors of up to 3, which built queues of 6 s on NB-IoT.

## The design

- **The wait in the queue** is the mean of the timestamps, less the jitter, which the packets show that find the queue empty.
- **A request counts by the probability that its response is still to come.** That falls to 0 once the queue has passed the time of the response, about 2 s before the timeout.
- **The credit** is what leaves the queue at its target when the responses arrive. The target grows as the slack of the live bodies shrinks, and faster if losses come in bursts.

It replaces the factors for due bodies and bodies at risk, on all links. Links of 100 kbit/s and more keep the plain window.
So does a slow link outside a burst. The forecast took a pause of a catch-up's only source for losses, and gave that source up. With half of the enrolled rate, it made 31 of 200 pairs of large bodies fail instead of 13.

## Results on fresh seeds

| fleet, seeds | link | before: median / p99 / last | after | risk | missed |
|---|---|---|---|---|---|
| L, 10 | UHF | 2.5 / 11.5 / 16.4 | **1.7 / 9.9** / 14.5 | 0 → 0 | 0 → 0 |
| L, 10 | NB-IoT | 3.0 / 10.1 / 15.5 | **2.5 / 9.2** / 14.1 | 3 → 4 | 0 → 0 |
| S, 10 | UHF | 2.7 / 11.5 / 17.2 | 2.2 / 10.9 / 15.4 | 1 → 1 | 0 → 0 |
| S, 10 | NB-IoT | 2.6 / 10.9 / 16.7 | 2.7 / **11.6 / 19.0** | 61 → 47 | 3 → 2 |
| I, 10 | NB-IoT | 2.7 / 10.9 / 16.3 | 2.6 / 10.9 / 15.1 | 68 → 48 | 10 → 5 |
| P, own orders, 4 | UHF | 2.0 / 9.4 / 14.1 | 1.7 / **8.0 / 11.0** | 16 → 10 | 2 → 1, on any link |
| P, own orders, 4 | NB-IoT | 2.5 / 7.8 / 10.1 | 2.1 / **6.4 / 6.7** | 3 → 2 |  |

In L, the deliveries over 12 s fell from 192 to 70 on UHF, and from 102 to 36 on NB-IoT. These seeds were used once more, to lower the largest target from 3.5 to 2.6 s.
**The costs:** in S, NB-IoT's small orders pay for the bodies. In L, the median body takes 47 s instead of 40 on UHF, its last 5% longer, and P's other orders end 3 to 6% later. Slow peers send up to 10% more bytes, since their requests are smaller.

## Full size

One run each, at b6acf422. The earlier figures are of older builds, and chance decides which peers lose their sources, so none of these shows a gain.

| scenario, seed | missed before | missed | deliveries over 30 s | last small order: NB-IoT / UHF |
|---|---|---|---|---|
| `slow-burst`, 1 | 1 | 0 | 8,117 | 27.4 / 20.7 |
| `slow-burst`, 2 | 37 | **35**, one of them small | 8,890 | 26.0 / 36.6 |
| `udp-blocked`, 2 | 27 | **13** small orders | 3,726 | 24.7 / 45.0 |

Those 13 are at two UHF peers, and begin 7 s after the hubs lose power. They were not traced.
In the reduced seed 2 of `slow-burst`, three bodies of 16 KiB follow the second power loss. The traced peers had only stalling hubs and witnesses left, and got the envelopes 10 to 25 s late.

`basin-plan --scale 0.25` missed 7, 2 and 76 own bodies on UHF on seeds 1, 21 and 22, against 1, 2 and 75 before. `fading-links` missed 8 bodies at slowed routers on seed 1, against 3;
a reduced fleet showed no difference there (the 97th percentile of 64 KiB was 29.4, against 30.9).

## Own bodies on UHF

In P with 12 zones, on 12 fresh seeds, the forecast had raised the risk from 57 to 69. Spare pushes of own envelopes took the link while bodies of 2 KiB were close to their deadlines.
They now stop while a body is urgent, and UHF's largest target is 2.3 s instead of 1.6. That gives a risk of **49**, and 2 misses instead of 5 (2 before the forecast). On six other seeds, the first gave 37 → 28, and the second 27 → 23.
Fewer copies in retries, and pausing other orders, gained nothing. The tables above precede this step, and it has not run at full size.
With it, L's last small order was 15.4 on UHF and 14.6 on NB-IoT, and one took 30.1: about 45 envelopes in 35 s and a leech overflowed the modem, while no piece was requested.

## What each rule gains

On NB-IoT, on the seeds that the constants were chosen on.

| rule | measurement | kept |
|---|---|---|
| a constant target of 0.65 s | L: last 15.5 → **12.4**. S: 25 → 92 misses | no |
| a constant target of 0.2 s | L: last **11.2**, and 5 misses | no |
| a target of 3 s for nearly every body | S: risk 134 → 89 | where the slack is short |
| no surplus pieces while other bodies wait | S: 31 → 19 misses | yes |
| missing responses count against a source's presence | S: risk 104 → 95, and I: 74 → 68 | no: its gain alone was within the noise |
| fewer copies in an envelope's first attempt while bodies are urgent | I: risk 131 → 95 | yes |
| a longer queue after the burst | UHF in L: last body 301 → 276, and 24% fewer bytes sent | yes, as the plain window |
| timeouts at 1.3 instead of 1.6 response times | S: 19 → 29 misses, from duplicates | no |
| a lower yield for silent sources, or from all failed requests | more copies: 3% more bytes, no gain | no |
| no requests to sources that answer late | I: risk 86 → 84 | no |
| margins only from an idle link | S: risk 101 → 129 | no |
| one pusher while bodies are urgent | S: risk 134 → 154 | no |
| at most two requests for an envelope, and two more for each failure | S: risk 134 → 113, but with a long queue a small order took 30.9 | no |
| two and three copies from the third attempt | UHF in L: last 13.5 → 14.5 | no |
| no urgency while an envelope is 10 s old | S: last 19.2 → 18.5, risk 41 → 45, both within the noise | yes: the old factors had that safeguard |

Fetching superseded bodies last was not built: they have the same deadline. Nor was coding across envelopes, which by calculation saves less than one attempt.

## Two causes of misses outside the scheduler

- **An invented lower order.** A liar named random prefixes with a command of 16 KiB, which then waited 10 s after its body: up to 22 misses in one seed of I with commands. The tables use I without commands.
  In 5f2918bf and ab87c8e1, such a name ended 10 s after it was given, if nobody else claimed the order, and its sender had made false offers or been closed for waste, also before a reconnection.
  That ended the wait on 55 of 60 seeds with the liar of the regression test. **It did not fix that seed of I, which still had 13 misses (12 with the old scheduler).**
  There the lab's liar is seldom found to have made false offers, probably because invented orders rank behind the bodies and are seldom requested. Counting silent rounds instead gave 10 to 12.
  Both were reverted: they were two patches for one symptom, and shortened a wait that protects the sequence of commands. The test is now an expected failure of K53.
  The next step is to request a named order from its sender at once and repeatedly, so that 10 s suffice as proof.
- **A false black hole.** Bursts of loss made a hub fragment a piece. The receiver then asked for small shards for a minute, at 8% more bytes: 6% of the bodies' bytes, and both traced peers that missed.
  A large packet now ends that limit. Its gain was not measured by itself.

## What stands in the way

On NB-IoT, one trade remains. Loss is upstream of the modem, and a request takes 3.5 s, so only a queue keeps the link busy; with bursts of loss it needs 3 s. A lost push crosses that queue twice.
A deadline at half the rate needs 57% of the link for first copies. Duplicate envelopes take 11%, surplus pieces 8% and control packets 10%, and a peer whose sources die loses 10 s more.
The tail of 12 s is available to an operator who accepts late bodies, which the promise does not.

## One large order in a burst

**The regression.** A fleet of 12 wired peers, 16 routers, 10 hostile hubs and 82 slow stations gets 50 small orders at 25 a minute, and one of 64 KiB after 10 s. A run takes 6 s.
On UHF, that body took 14 to 18% longer than at 4abc533. Of seven builds in between, on two similar fleets, all before the forecast (b6acf422) have the old time, and all from it on the new one.
The same bytes arrived, but the downlink idled for 15% of the time. The forecast kept the recent mean of the pushes and offers free, and they come at random.

A difference of a quarter, as reported for another fleet, occurred only in single runs with forgers and leeches. Without those, NB-IoT at 25 kbit/s had no regression. At 60 kbit/s it has one of 8%, which remains.

**Decision.** While no envelope is missing, an own live body may take the room of one envelope of that reserve. On six fresh seeds, on UHF:

| Small orders a minute | Build | 64 KiB: median / p99 | Small: median / p99 / last |
|---|---|---|---|
| 25 | 4abc533 | 104.7 / 114.2 | 2.05 / 8.9 / 12.9 |
| | before | 119.4 / 128.4 | 1.50 / 7.8 / 11.1 |
| | after | 109.1 / 119.1 | 1.76 / 7.9 / 11.6 |
| 50 | 4abc533 | 123.6 / 133.2 | 2.38 / 11.2 / 14.5 |
| | before | 133.0 / 140.3 | 1.84 / 9.4 / 13.1 |
| | after | 127.4 / 134.9 | 2.18 / 9.6 / 13.6 |

So two thirds are won back. **The cost** is 0.3 s in the median small order on UHF while a body is missing. Their tail is unchanged within the spread in this fleet.
In a reduced `insiders`, on seven seeds, their p99 on UHF rose by 0.9 s, and the bodies' fell by 4%. Its misses went from 108 to 122, and single seeds moved by up to 10.
A reduced `slow-burst` missed 3 instead of 9 on seeds 2 and 31. Both differences are within the spread.

| Attempt, on seeds 1 to 8 or 1 to 6 | 64 KiB: p99 | Small: median / p99 | Elsewhere |
|---|---|---|---|
| none | 123.4 | 1.52 / 7.8 | |
| kept | 115.0 | 1.72 / 7.9 | |
| no reserve at all | 108.7 | 1.79 / 8.3 | |
| no reserve while no envelope is missing | 112.3 | 1.79 / 7.8 | In S and I, the p99 of small orders on NB-IoT rose by 1.6 and 2.2 |
| a reserve only above 35% of background traffic | 113.9 | 1.75 / 8.0 | |
| a target that is 0.5 s longer | 110.7 | 1.82 / 8.4 | |
| a pending probability for each piece instead of each request; a higher pacing gain | 125.4; 126.5, against 125.4 | 1.54 / 8.1; 1.54 / 7.8 | |

All lie near one line, 0.1 s of the median for 3 to 4% of the body's time. Losses thin the responses before the modem, so only a queue keeps it busy, and every push waits in that queue.
Only fewer bytes move that line: offers take 10% of this downlink.
