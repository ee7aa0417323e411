# Checking measured links on real processes

Daemons ran in network namespaces, most behind a link emulator with 20% loss, on a host with two to eight runnable threads for each core.
Figures are real unless marked as simulated, and from one run unless a count is given.
MTUs from 576 (also shrinking), slow public peers, an LTE-M fleet, both IP versions, LANs and host names missed no deadline.
A metered clone used 40 to 48 B/s, against 28 for a single device.

The checks of IPv6 and of a LAN publish while every witness is dead or cut off. `publish` then rightly ends as `unwitnessed`, so they use `?wait=local`.

## `publish` gave up during a transfer

A fleet's only relay serves its 55 leaves in parallel, so none has 64 KiB before 20 s. Only 8 copies counted as progress, and `publish` ended as `local`.
The limit now grows by two copies for each link.

## A fade into a deep buffer

A link fades from 10 Mbit/s to 50 kbit/s, with a 25 s buffer, as 64 KiB is published. Timeouts of 200 ms returned their credit, so a peer requested
700 pieces of a body of 64 before its estimate fell. Now a response counts until a later packet shows that it has left the queue, and at most
96 KiB may be in flight to a downlink that has delivered nothing (`transfer/in_flight.go`).

| Variant | Simulated misses, 8 peers | Real, slowest order |
|---|---|---|
| Before | 65 on 8 seeds | 35, 38, 38 s |
| A window of one packet after timeouts | | 33 s |
| The bound at 112 KiB, for 4 s | 7 on 8 seeds | |
| 96 KiB, and a few windows at the estimated rate | 3 on 24 seeds | 23, 25, 33 s |
| **Twice the delay counts, since requests wait in the faded uplink too; live bodies only** | 3 on 48 seeds | 21, 23, 24, 25 s |

A bound on catch-up too caused a fifth more duplicates in one test, and a running catch-up outgrows it anyway. So a fade during a catch-up can still fill the buffer.
Sparing the last source when a faded relay sheds links gave 2 misses instead of 3, and was not kept. The last peers of `compare-large` were no later (simulated).

### A burst that nearly fills the faded link

Five bodies of 64 KiB and 45 small orders in a minute took 32 to 37 s in four runs. The simulator had hidden that, because it extends the deadline of a backlog.
Bodies of one size shared a rank, so the oldest could go last. Each small order also arrived 3.2 times.

| Variant | Simulated deliveries over 30 s, 60 seeds | Slowest of the median seed |
|---|---|---|
| Before | 737 | 38.4 s |
| Oldest first | 74 | 30.1 s |
| **Also two pushes during a backlog** | 2, and 0 on 100 fresh seeds | 24.0 s |

### Requests in the faded uplink

Simulated, with 8 fading peers. A relay fills its own uplink for seconds before it notices a fade. Its requests timed out there, and every repetition was answered.

| Change | Case | Seeds with a miss, without and with it |
|---|---|---|
| A faded relay keeps the links whose responses are queued | 64 KiB at the fade | 5 and 1 of 600; 3 and 0 of 200 others |
| A request waits for the measured queues of a fade | 1,000 bytes every 1.2 s | 2 and 0 of 300; the slowest order 48 and 22 s |
| It also waits while three links time out and none acknowledges (`link/stall.go`) | 64 KiB at a fade 20 to 30 s after the start | 18 and 0 of the 200 that included the traced ones |

On 100 fresh seeds each, the first two cases and two others had no miss. **The third still fails on 6 of 100 fresh seeds, against 9 before all changes,**
with 9 late deliveries instead of 48. In four of five traces, the first uplink train of 48 KiB left just after the fade and blocked the uplink for 8 s.
Two regression tests use seeds that failed before these changes, and so say nothing about this rate.

These left the misses within the spread on 600 seeds, and were not kept: a smaller limit in flight while a queue stands, the delay of the uplink in
`GetDownlinkDrainedAt`, and acknowledgements on all links as a sign of life. A reduced `slow-burst` had 1 miss before and 2 after, on 18 seeds.

## Round trips of 12 and 15 s

Twenty peers start together, and 20 orders are published from 60 s on. Each row includes the earlier ones.

| Change | Simulated misses of 3,200 |
|---|---|
| Before | 508 |
| Bootstrap visits carry orders on a long path | 77 |
| A late pong replaces a dial that would time out; metered peers ask for two copies of each push | 50 |
| Witness visits carry orders too, and the responder no longer judges the path | 6 |
| Metered peers subscribe on four links | 5 |

The test with a single bootstrap peer had failed because the witness visit opened first. The responder's first round trip is too short after repeated responses.
The last row is within the spread, but most seeds' slowest order at a metered peer fell from 22 to 34 s to under 9 s.
We blamed the rest on changes of pushers. Most were offers that shared a packet with their push, and whose retransmission left no time for a request.

| Change | Simulated misses, without and with it | Seeds with a miss |
|---|---|---|
| Three copies of an offer to a subscriber | 116 and 23 of 80,000; 20 of those at one peer that had not joined | over 30 and 4 of 200 |
| An isolated peer repeats its initiation every 2 s instead of 4 | 25 and **4 of 200,000** | 21 and 3 of 500 |

Doubling the pushes did as well as the offers, for half as many bytes again instead of 8%. Extending the lifetime of a pending handshake gained nothing beyond the spread.
A replaced dial was not canceled, and its link closed the good one. That is fixed, without a measurable gain.

## CUBIC beside a catch-up on 2 Mbit/s

Requests make up for loss, so a short queue stayed at 40 to 60% loss. Such a peer is never at partial load, and never detected sharing.
Besides, the few packets of a train that passed a full queue showed up to 50 Mbit/s. Buffers were 60 ms to 2 s.

| Variant | Runs in which TCP kept under 40% |
|---|---|
| Before | 9 of 31 |
| Yield from 5% of excess loss, down to a quarter of the estimate | 2 of 48 in three tunings |
| The same, down to a twentieth | 2 of 24 |
| The same, relative to the arrivals | 0 of 32, but false alarms on idle links failed four catch-up tests |
| **Yield from 25% of excess loss in dense windows, relative to the arrivals** | 1 of 23, at 31% |

Simulated catch-up times in `catch-up-mixed` at scale 0.3 did not change on three seeds.

With buffers of 60 to 80 ms, TCP later kept 50 to 78% over 25 s in 45 runs, but **under 40% for 5 s in 10 of them**. Detection takes 3 to 5 s, and in the traced
later dips the verdict had lapsed after its 10 s. Renewing a lapsed verdict at half the loss gave 7 such runs of 20. With a verdict from loss at full load too,
one run of 12 averaged 30%. Neither was kept.

## A longer route and a smaller MTU

Simulated. A step in the delay looks like a standing queue, and the estimate fell to the offered load: 9 kbit/s on a link of 6 Mbit/s.
No packet leaves a queue sooner after another than its rate allows, so close pairs now bound the lower estimate.
On 12 seeds of 40 peers whose delay grew tenfold, misses fell from 8 to 0, and random fleet 5109 passes.
Raising a presumed uplink with the downlink gained nothing more.

A peer that is told of a black hole now uses the base MTU while it measures, and a congested sender tells it without probing first.
The median time until the peer announced a smaller MTU fell from 41 to 16 s. Delivery times stayed within the spread.

## Idle traffic

Behind Linux NAT with a timeout of 20 s, the worst metered peer used 4.5 to 6.6 MB a day in five runs, and 2.8 in a sixth. On a path of under 1 ms, each scheduling
delay caused up to 15 retransmissions. With a least timeout of 200 ms on metered links it used 2.7, 2.9 and 3.04, against a limit of 3.
At a72c05f, two of three runs still exceeded it, with 3.1 and 3.2 at a timeout of 30 s and random ports. That excess was not traced, and did not recur:
nine runs at 2bcdb80 used at most 2.61. Behind a 20 s NAT, keep-alives are about 55% of the bytes, ticks and their requests 30%, and queries for descriptors up to a fifth.

NB-IoT behind a 150 s NAT used 42 to 46 MB a month, against a target of 40 (simulated, five seeds). Ticks take 13, keep-alives 9, requests
for lost ticks 4, and the three orders of the hour 14, a third of that for replacing censors. Two trials stayed within the spread, and were not kept:

- Ending the search for the NAT timeout at 140 s saved LTE-M 1 MB, and NB-IoT nothing.
- Waiting half a round trip longer for a tick saved 2 MB of requests, and cost as much in queries to witnesses.

By the first frame of each packet, its 44.4 MB in a reduced `idle-carrier-nat` were:

| ticks | keep-alives | acknowledgements | repeat requests | other checkpoint messages | envelopes, offers, requests | handshakes | probes | other |
|---|---|---|---|---|---|---|---|---|
| 13.4 | 9.2 | 4.0 | 3.7 | 3.6 | 3.1 | 1.8 | 1.5 | 4.1 |

The avoidable part was false alarms. Means of six seeds, whose standard deviation is 1 to 2 MB; each row includes the earlier ones:

| Change | MB a month |
|---|---|
| Before | 44.9 |
| After a lone order, a lost tick is requested as when idle, and probes no standby link (alone within the spread) | 44.0 |
| With two standby links, those requests wait for the jitter of the feeder | 42.0 |
| One late order that a neighbor has offered starts no search | 40.0 |

The kept rule tolerates only one such order in nine, so a liar cannot prevent the search. Metered peers also back off their queries for descriptors faster,
which saved 3.4 MB in one fleet of 44 peers. On six fresh seeds the result is **38.0 to 39.7 MB instead of 42.0 to 45.0**, and 66 to 69 instead of 69 to 75 behind a 25 s NAT.
The slowest order of the median seed took 11.2 s instead of 10.6. The time of the direct query to a witness is unchanged. With lone orders among the hostile
peers of `insiders`, 12 seeds had no miss, and at most 12.3 s instead of 15.3.

## Real processes at 883ecee

Up to 17 fleets shared three cores. Times are those of the slowest peer in each run.

| Check | Result |
|---|---|
| Round trips of 2.5 to 15 s | The last peer has a neighbor after 79, 76, 81 s; orders then take 7.6 s |
| A competing download or upload with a 6 s buffer | Small orders 6.1, 6.0, 6.1 s; 64 KiB 24, 19, 26 s; after a restart 24, 24, 23 s |
| Path MTUs of 576 to 1,280; a black hole above 1,200 | At most 0.3 s in four runs; 0.6 s in three |
| The MTU shrinks to 576 in use | 5.0, 5.3, 5.1 s |
| 20 public radios with default rates | 11.1, 11.1, 10.4 s |
| Undeclared weak 4G, LTE-M, NB-IoT, UHF | Small orders at most 0.2, 0.2, 7.4, 7.4 s; 64 KiB 1.0, 2.6, 35, 79 s |
| A fade to 50 kbit/s | 1,000 bytes 4.3, 4.7, 7.1 s; the burst of bodies 22.0, 21.7, 22.2 s |
| CUBIC beside a catch-up, buffers of 60 ms to 2 s | 58 to 82% over 25 s in 24 runs. Four had 5 s under 40%, the worst 16% |
| 20 metered LTE-M peers, 64 KiB | 14.0, 14.2, 14.0 s |
| 55 such peers with one relay, 64 KiB | 21.6, 21.4, 21.4 s. In one run, not all had a neighbor within the minute allowed for joining |
| Both IP versions; a LAN without its uplink; a moved host name | At most 0.2 s in six runs; under 0.1 s in three; delivered in both runs |
| Idle metered peers behind Linux NAT | The worst 2.19, 2.34, 2.75 MB a day, against a limit of 3 |
| A cloned identity | Both report it, and use 24 and 33 B/s against 23 for a single device |
| The tests of clones, `status`, `doctor`, addresses and LANs | Passed three times |

## The scenarios at full size

Simulated, seeds 1 to 5, on builds from d5b74f8 to d22bb6d. No run had a violation, a late small order, or a miss at 100 kbit/s or more.
Large orders on slower links were late 0, 1, 2, 0 and 0 times in `undeclared-links`, and 160, 0, 2, 0 and 1 times in `fading-links`.

On seed 1 at d22bb6d, each class's p99 and bytes in `undeclared-links` were at most 1.02 times those with exact declarations.
Against exact declarations at 1d30abd (without one-shot commands, which it lacks), p99 was at most 1.22 times as long. **Bytes exceeded 1.25 times for three classes:**
NB-IoT 1.37, public 4G 1.33 and satellite 1.26. The declared fleet uses as much today, so measuring is not the cause.
