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
| A window of one packet after timeouts (941ecea) | | 33 s |
| The bound at 112 KiB, for 4 s | 7 on 8 seeds | |
| 96 KiB, and a few windows at the estimated rate | 3 on 24 seeds | 23, 25, 33 s |
| **Twice the delay counts, since requests wait in the faded uplink too; live bodies only** | 3 on 48 seeds | 21, 23, 24, 25 s |

A bound on catch-up too caused a fifth more duplicates in one test, and a running catch-up outgrows it anyway. So a fade during a catch-up can still fill the buffer.
Sparing the last source when a faded relay sheds links gave 2 misses instead of 3, and was not kept. The last peers of `compare-large` were no later (simulated).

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
What remains are orders that fall into a change of pushers, since one request takes half of the deadline.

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
At a72c05f, two of three runs still exceeded it, with 3.1 and 3.2 at a timeout of 30 s and random ports. That excess was not traced.

**NB-IoT behind a 150 s NAT still uses 42 to 46 MB a month, against a target of 40** (simulated, five seeds). Ticks take 13, keep-alives 9, requests
for lost ticks 4, and the three orders of the hour 14, a third of that for replacing censors. Two trials stayed within the spread, and were not kept:

- Ending the search for the NAT timeout at 140 s saved LTE-M 1 MB, and NB-IoT nothing.
- Waiting half a round trip longer for a tick saved 2 MB of requests, and cost as much in queries to witnesses.

## The scenarios at full size

Simulated, seeds 1 to 5, on builds from d5b74f8 to d22bb6d. No run had a violation, a late small order, or a miss at 100 kbit/s or more.
Large orders on slower links were late 0, 1, 2, 0 and 0 times in `undeclared-links`, and 160, 0, 2, 0 and 1 times in `fading-links`.

On seed 1 at d22bb6d, each class's p99 and bytes in `undeclared-links` were at most 1.02 times those with exact declarations.
Against exact declarations at 1d30abd (without one-shot commands, which it lacks), p99 was at most 1.22 times as long. **Bytes exceeded 1.25 times for three classes:**
NB-IoT 1.37, public 4G 1.33 and satellite 1.26. The declared fleet uses as much today, so measuring is not the cause.
