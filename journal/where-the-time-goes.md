# Where the time goes

The main job is a co-signed order reaching the consumer of every honest peer in a flood burst. Three questions were set before the runs:

1. Simulated at 60,000 peers, what is that time spent on?
2. With real sockets, disks and schedulers at 20,000 processes, does it go to the same places? One machine cannot answer that: at 2,000 processes
   on 32 cores, the host sets the latencies ([drill](cluster-drill.md)).
3. What gives way first at a higher order rate, and when the whole fleet loses power in a burst?

**Typical peers are near the limit, except for 64 KiB on fast links. The last peers are 3 to 15 times above it, and restarted ones far more.
On real processes the fleet failed at 20,000, because the witnesses ran out of CPU time, which the simulator does not see.**
[A rerun](#the-rerun) without that cause failed too, on two overloaded machines. [A third run](#a-power-cut-of-the-whole-fleet) was late only on slow links. [The last section](#after-the-fifth-rounds-fixes) has the current tables.

All other runs have the protocol of 0a6a2e76, 20% loss and seed 1. Each was made once, so a "last" is one sample: at 3,000 peers, LTE-M's was 2.0 s.
[The manual](../docs/lab.md#timeline) defines the phases and causes.

## The table

**Simulated**: `quorumcast-lab simulate scenarios/basin-flood.json --timeline`, with 60,000 peers and 100 orders, three of them of 64 KiB. No deadline was missed and
no promise violated; 40,866 deliveries on NB-IoT and UHF took over 30 s, all of them bodies. The run took 14 minutes, 5.1 core-hours and 51 GiB on 32 cores.
It has [two changes at the witnesses](#the-witnesses-cpu-time), without which it did not finish in time.

Times are seconds from the publication until **half / 90% / the last** of the deliveries. Shares are percent of the mean time.

| order, link | limit | heard | verified | complete | on disk | **at the consumer** | 99% | fastest 90%: computing / sending / disk / waiting | waiting for | the last ten |
|---|---|---|---|---|---|---|---|---|---|---|
| small, wired | 0.03\* | 0.05 / 0.08 / 0.16 | 0.05 / 0.08 / 0.16 | 0.05 / 0.08 / 2.9 | 0.06 / 0.09 / 2.9 | **0.06 / 0.09 / 10** | 0.14 | 2 / 71 / 17 / 10 | `uplink_queue` 8 | `held` 70, `other_header` 29; 10 restarted |
| small, 4G, public | 0.2 | 0.13 / 0.17 / 0.43 | 0.13 / 0.17 / 0.63 | 0.13 / 0.17 / 3.6 | 0.13 / 0.17 / 3.6 | **0.14 / 0.18 / 10** | 0.23 | 1 / 65 / 7 / 27 | `send_queue` 21, `uplink_queue` 5 | `held` 70, `other_header` 27; 7 asked a faulty source; 10 restarted |
| small, 4G, NAT | 0.2 | 0.12 / 0.16 / 0.44 | 0.12 / 0.16 / 0.65 | 0.12 / 0.16 / 0.65 | 0.13 / 0.17 / 0.66 | **0.13 / 0.17 / 0.66** | 0.22 | 1 / 65 / 7 / 27 | `send_queue` 21, `uplink_queue` 5 | `propagation` 33, `retry` 29; 10 asked a faulty source |
| small, 4G, symmetric NAT | 0.2 | 0.12 / 0.16 / 0.65 | 0.12 / 0.16 / 0.84 | 0.12 / 0.16 / 0.84 | 0.13 / 0.17 / 0.84 | **0.13 / 0.17 / 0.85** | 0.22 | 1 / 65 / 8 / 27 | `send_queue` 21, `uplink_queue` 5 | `propagation` 32, `request` 28; 8 asked a faulty source |
| small, weak 4G | 0.2\* | 0.16 / 0.20 / 0.76 | 0.16 / 0.20 / 1.0 | 0.17 / 0.20 / 1.0 | 0.20 / 0.24 / 1.0 | **0.23 / 0.28 / 1.3** | 0.33 | 3 / 59 / 28 / 10 | `send_queue` 6, `uplink_queue` 3 | `retry` 30, `request` 21; 7 asked a faulty source |
| small, LTE-M | 0.7 | 0.21 / 0.28 / 7.8 | 0.22 / 0.31 / 8.3 | 0.22 / 0.31 / 8.3 | 0.25 / 0.34 / 8.3 | **0.29 / 0.39 / 8.6** | 0.85 | 3 / 69 / 22 / 6 | each under 3 | `request` 59, `untraced` 18; 10 asked a faulty source |
| small, satellite | 0.4\* | 0.39 / 0.44 / 1.7 | 0.40 / 0.51 / 2.5 | 0.41 / 0.52 / 2.6 | 0.44 / 0.55 / 2.6 | **0.48 / 0.59 / 2.6** | 1.4 | 2 / 80 / 14 / 5 | each under 3 | `retry` 64, `propagation` 14 |
| small, NB-IoT | 7.9 | 2.9 / 4.9 / 10 | 3.3 / 6.0 / 23 | 3.3 / 6.0 / 23 | 3.3 / 6.0 / 23 | **3.4 / 6.0 / 23** | 11 | 0 / 53 / 2 / 44 | `downlink_queue` 44 | `retry` 63, `downlink_queue` 28 |
| small, UHF | 7.8 | 2.1 / 3.6 / 9.4 | 2.9 / 7.6 / 24 | 2.9 / 7.7 / 24 | 2.9 / 7.8 / 24 | **3.0 / 7.8 / 24** | 13 | 0 / 23 / 2 / 73 | `downlink_queue` 46, `retry` 20, `request` 6 | `retry` 60, `untraced` 16 |
| 64 KiB, wired | 0.05\* | 0.04 / 0.05 / 0.08 | 0.04 / 0.06 / 0.08 | 0.47 / 0.55 / 0.75 | 0.48 / 0.55 / 0.76 | **0.49 / 0.57 / 0.77** | 0.63 | 1 / 13 / 3 / 83 | `last_pieces` 34, `middle_pieces` 28, `first_piece` 17 | `last_pieces` 49, `middle_pieces` 20; 10 asked a faulty source |
| 64 KiB, 4G, public | 0.3 | 0.11 / 0.13 / 0.31 | 0.11 / 0.13 / 0.42 | 0.73 / 0.85 / 1.4 | 0.73 / 0.86 / 1.4 | **0.74 / 0.87 / 1.4** | 0.97 | 0 / 23 / 2 / 74 | `middle_pieces` 37, `first_piece` 25, `last_pieces` 6 | `middle_pieces` 40, `first_piece` 22; 10 asked a faulty source |
| 64 KiB, 4G, NAT | 0.3 | 0.11 / 0.12 / 0.22 | 0.11 / 0.12 / 0.39 | 1.2 / 1.4 / 2.2 | 1.2 / 1.4 / 2.2 | **1.3 / 1.4 / 2.3** | 1.6 | 0 / 14 / 1 / 85 | `middle_pieces` 54, `last_pieces` 14, `first_piece` 14 | `middle_pieces` 61, `last_pieces` 14 |
| 64 KiB, 4G, symmetric NAT | 0.3 | 0.11 / 0.12 / 0.23 | 0.11 / 0.12 / 0.44 | 1.5 / 1.7 / 2.2 | 1.5 / 1.7 / 2.2 | **1.5 / 1.7 / 2.3** | 1.9 | 0 / 11 / 1 / 88 | `middle_pieces` 65, `first_piece` 12, `last_pieces` 8 | `middle_pieces` 74, `first_piece` 9; 8 asked a faulty source |
| 64 KiB, weak 4G | 0.7\* | 0.15 / 0.17 / 0.29 | 0.15 / 0.17 / 0.29 | 1.7 / 1.9 / 2.9 | 1.7 / 1.9 / 2.9 | **1.8 / 2.0 / 2.9** | 2.3 | 1 / 42 / 6 / 51 | `middle_pieces` 39, `last_pieces` 5, `other_traffic` 4 | `middle_pieces` 35, `pieces` 30; 9 asked a faulty source |
| 64 KiB, LTE-M | 2.0\* | 0.19 / 0.23 / 6.4 | 0.20 / 0.24 / 6.8 | 2.8 / 3.1 / 9.3 | 2.9 / 3.2 / 9.4 | **2.9 / 3.2 / 9.4** | 3.6 | 0 / 69 / 3 / 27 | `first_piece` 12, `middle_pieces` 9, `other_traffic` 6 | `pieces` 36, `retry` 15; 7 asked a faulty source |
| 64 KiB, satellite | 1.0\* | 0.38 / 0.41 / 0.79 | 0.38 / 0.49 / 2.4 | 3.0 / 3.9 / 5.5 | 3.0 / 3.9 / 5.5 | **3.1 / 4.0 / 5.6** | 4.8 | 1 / 30 / 3 / 66 | `middle_pieces` 32, `first_piece` 24, `last_pieces` 7 | `last_pieces` 31, `middle_pieces` 24; 9 asked a faulty source |
| 64 KiB, NB-IoT | 23\*; 99 | 2.7 / 5.2 / 9.2 | 3.2 / 6.3 / 19 | 109 / 125 / 152 | 109 / 126 / 152 | **109 / 126 / 152** | 137 | 0 / 25 / 0 / 75 | `other_traffic` 68 | `other_traffic` 73, `pieces` 16 |
| 64 KiB, UHF | 55\*; 258 | 1.7 / 3.3 / 5.8 | 2.6 / 6.9 / 18 | 295 / 363 / 409 | 295 / 363 / 410 | **295 / 363 / 410** | 380 | 0 / 21 / 0 / 79 | `other_traffic` 75 | `other_traffic` 78, `pieces` 15; 7 asked a faulty source |

**How the limits were counted.** None is a proven bound.

- Small orders without an asterisk: a model of the best repair schedule found, for the last of all deliveries of the class at 20% loss, with honest sources and each
  loss known at once. The last of *N* needs ln *N* / ln 5 tries. It leaves out the two syncs, which are 10 ms on 4G and 60 ms on the slower classes.
- With an asterisk, a floor without loss or other orders: a wired hop of 12 ms, the last hop at its largest jitter, one copy at the downlink rate, and two syncs.
- 64 KiB on 4G: the unmetered honest uplinks add up to 57 Gbit/s. A copy for each of the 19,200 wired and 4G peers, with 20% lost, takes 0.22 s of that, after 0.08 s for the envelope.
- The second figure of NB-IoT and UHF is one copy of the whole burst, 309 kB, at the downlink rate. Small orders go first, so that bounds the last body.

**Nobody was busy computing or syncing.** During the burst, the median peer of each class used 1 to 6% of its CPU and 1 to 7% of its disk. Downlinks were 1 to 9% busy, except
NB-IoT's at 94% and UHF's at 97%. Uplinks were 15% busy at public wired and 4G peers, 1 to 2% on 4G behind NAT, and 32 and 46% on NB-IoT and UHF.

**Why the last ones were last.**

| who | reason | evidence |
|---|---|---|
| wired and public 4G, 10 s | waiting for others after a fault | All had restarted after the power cut, and were held as `awaits_start`. 50 of the 384 starts ran into their timeout, against none at 3,000 or 20,000 peers. Peers that had been up for 30 s ended at 1.1 s |
| LTE-M, 8.6 s | hostile or stopped neighbors | The last peer heard nothing from an honest neighbor for 7.8 s, and was also the last for 64 KiB. All of the last ten had asked a faulty source |
| LTE-M's and satellite's slowest 1%, 1.0 and 1.5 s | loss | `retry` is 62 and 56% of their time, on downlinks that are over 90% idle |
| NB-IoT and UHF, small, 23 and 24 s | loss behind a full queue | All of the last ten requested the envelope four times or more. A typical envelope waits 1.4 s in the modem |
| NB-IoT and UHF, 64 KiB | more work than the link carries | They receive 1.4 and 1.5 times the orders' bytes. Two of the three bodies had been superseded before nearly all of these peers had them |

`basin-plan`, whose 620 orders mostly have targets, ran at 1,201 peers and missed 2,460 deadlines. Own small orders took 26 / 211 / 302 s on NB-IoT, where 65% of the
time was `retry` at an overflowing downlink. On UHF they took 244 / 404 / 541 s: they were heard of after 4.4 s, and 85% was `request`.

## The witnesses' CPU time

The simulator charges a peer for packets, signatures, hashing and syncs, and nothing for walking its own tables. At 60,000 peers it slowed to a sixth of real time on 32 cores.
Even with the index below, samples of the process showed at most eight busy threads for 78% of the time, and there are eight witnesses. Each visitor's link makes a witness pass over all of its links.

| build | simulated seconds in 30 s, late in the warm-up | largest shares of the simulator's CPU time |
|---|---|---|
| unchanged | 5 | `overlay.findConfiguredLink` 42%, `chain.Synchronizer.update` with its calls of that 27%, `transfer.reviewSources` 14% |
| links indexed by address (140c7805) | 8 | `reviewSources` 30%, `update` 21%, `reconcile.HandleTimer` 7% |
| also, above 1,024 links, those two passes at most every 500 and 250 ms (d1cdf448) | 40 | not profiled |

With the index, the three passes still took about 16 s of real CPU time in each simulated second, which is up to two cores for each witness. The report says 36% for all its work.
The index left the report at 3,000 peers identical. The second change delays some of a witness's work, and its effect on the 50 start timeouts was not isolated.
Both are on the branch that ends at d1cdf448. The first guess was that the slowdown would end with the joins; it lasted through the warm-up.

## Real processes

`flood-drill` is a third of `basin-flood`, with 120 s of warm-up, one kind of processor and disk, and the power loss within the processes. It ran with unchanged code
on AMD EPYC virtual machines with 8 cores, joined by tunnels that use those cores. The runs ended at 160 s, before the bodies on UHF could arrive.

| machines | peers for each core | CPUs busy in the burst: user / kernel / taken by the hypervisor | some task waited for a CPU; for the disk | packets late, p50 / p99 ms | syncs, p50 / p99 ms | result |
|---|---|---|---|---|---|---|
| 13, with 1,000 peers | 10 | 6 / 12 / 10% | 11%; 4% of the time | 0.7 / 11 | 2.7 / 36 | 0 missed, no violation; 188 not yet due |
| 102, with 20,000 peers | 25 | 17 / 26 / 15% | 39%; 16% | 1.1 / 1,948 | 7.6 / 244 | **45,830 missed**, no violation; 9,116 not yet due |

The host's shares are those of the median machine. The simulator passes both sizes. Below are seconds until half / 90% / the last consumer, for delivered orders, and the shares of the real runs' fastest 90%:
until the envelope was verified, which includes the CPU time and queues of all hops / the two syncs / held.

| order, link | 1,000 simulated | 1,000 real | shares | 20,000 simulated | **20,000 real** | shares |
|---|---|---|---|---|---|---|
| small, wired | 0.03 / 0.06 / 1.2 | 0.05 / 0.08 / 0.98 | 74 / 26 / 0 | 0.05 / 0.09 / 1.2 | **0.14 / 1.9 / 53** | 57 / 37 / 6 |
| small, 4G, NAT | 0.10 / 0.14 / 0.23 | 0.14 / 0.20 / 0.51 | 85 / 14 / 0 | 0.13 / 0.17 / 0.60 | **0.30 / 0.98 / 75** | 66 / 33 / 1 |
| small, LTE-M | 0.20 / 0.30 / 1.9 | 0.23 / 0.35 / 2.5 | 92 / 8 / 0 | 0.22 / 0.31 / 2.4 | **0.44 / 1.7 / 140** | 74 / 25 / 1 |
| small, NB-IoT | 3.3 / 5.7 / 17 | 3.3 / 5.8 / 19 | 100 / 0 / 0 | 3.3 / 6.2 / 21 | **5.5 / 49 / 155** | 95 / 2 / 2 |
| small, UHF | 2.9 / 7.5 / 20 | 2.6 / 6.7 / 16 | 99 / 0 / 0 | 3.0 / 8.1 / 22 | **5.7 / 30 / 153** | 95 / 4 / 1 |
| 64 KiB, wired | 0.25 / 0.28 / 0.37 | 0.28 / 0.34 / 0.51 |  | 0.46 / 0.55 / 0.71 | **1.6 / 3.3 / 86** |  |
| 64 KiB, 4G, NAT | 1.2 / 1.3 / 1.5 | 1.2 / 1.4 / 1.6 |  | 1.2 / 1.4 / 1.8 | **2.2 / 4.1 / 76** |  |
| 64 KiB, LTE-M | 2.8 / 3.1 / 4.2 | 2.8 / 3.1 / 3.8 |  | 2.8 / 3.1 / 4.7 | **4.3 / 8.7 / 144** |  |

**At 1,000 processes the simulator is right** within 40 ms or 10% for the medians of small orders and 64 KiB. The difference on fast links is 20 to 30 ms until the verification, and
slower syncs, which are also about 60% of the time of the last ten on 4G.

**At 20,000 it is wrong, for two reasons.**

- **The witnesses were saturated.** Their busiest 10 s took 78 to 97% of a core, against 20% for the busiest wired peer of the simulation, and their sockets dropped 7,201,884 packets.
  All other peers together dropped 428. 829 honest peers verified their first order over 20 s after the burst began, and most of the last deliveries are of its first orders.
  NB-IoT and UHF peers ended with 5.5 neighbors instead of 10. So those peers had evidently not finished joining, at least a minute after their start. A larger machine
  does not help a core that runs in one thread. That the passes above are the cost is inferred from the simulator's profile: the real witnesses were not profiled.
- **The hosts were shared.** That explains medians of 1.5 to 3.5 times the simulator's on fast links, with a third of the time in syncs. It says little about a station, which has its own core and disk.

### Pushed: four times the rate, and a power cut of the whole fleet

`flood-blackout` publishes 180 orders a minute, a fifth of them commands. At 55 s all 20,000 peers lose power, and at 80 s they start together. The cut was real, on 101 machines.
The machines began their 100 s of warm-up about 8 s late. The same scenario was simulated only at 2,000 peers.

| | 2,000 simulated | 20,000 real |
|---|---|---|
| missed deadlines | 2,935, all small orders on NB-IoT and UHF | **298,860**, of them 208,456 on fast links; 208,769 more were not yet due at 210 s |
| violations | none | **18 `stale`, 6 `skipped`**; no order was lost, repeated, reverted or invalid |
| starts that ran into their timeout | 223 | 16,001 |
| small order on 4G behind NAT: half / 90% | 0.11 / 0.14 s | 1.7 / 14 s |
| small order on UHF: half / 90% | 14 / 217 s | 15 / 41 s, of those that arrived |

The hosts were saturated before the cut: 92% busy, with tasks waiting for the disk 83% of the time, and syncs of up to 9 s. The witnesses dropped 11 million packets, and one did not answer at the end.
130 s after the start, 185 peers had not verified any order since. The run therefore shows what happens under overload, and no latency of the product.

Both kinds of violation fit those slow syncs, since the checker assumes the scenario's 5 ms. They were read from the records, and not reproduced.

- **`stale`.** In all 18, the successor's header was verified 0.3 to 7.3 s before the cut, and the checker allows 0.28 s for saving it. In 17, the receipt had
  said `superseded` before the cut, and the order ran after the restart all the same. So a receipt can report a skip that is not yet durable.
- **`skipped`.** In all 6, a command overtook a lower order 10 to 13 s after the command's header was verified. Its write had taken up to 4.8 s of that wait, and the checker counts from the log.

## What stands between us and twice the limit

In the order of their cost to a user. The figures are simulated unless stated.

| | obstacle | measurement | twice the limit | what to change |
|---|---|---|---|---|
| 1 | A witness's work for each visitor grows with its links | Real: 7.2 million drops and 45,830 misses at 20,000. Three passes over all links are most of the simulator's CPU time at 60,000 | no miss | Make each link event cost a constant. That has since been done: see [the rerun](#the-rerun). The simulator should charge for such work |
| 2 | Own orders wait behind all others on a slow link | `basin-plan`: 302 s on NB-IoT, 541 s on UHF | 16 s | Own orders first, which 0b78a15e has since added |
| 3 | A restarted peer waits for busy witnesses | 10.2 s at 60,000 peers and 1.2 s at 3,000; 70% `held`, 29% `other_header` | 0.4 s | Fewer visits: a witness makes up to 352 handshakes a second |
| 4 | 64 KiB waits for its sources, probably for their uplinks | 1.3 s for half and 2.3 s for the last, with the downlink idle for 82% of it. By calculation, the public peers' 25 Gbit/s need 1.1 s for the 41,280 peers of 300 kbit/s or more | 0.6 s | Use the uplinks behind NAT, and serve relays before leaves |
| 5 | Retries wait although the link is idle | LTE-M: 0.85 s at 99%, and 62% `retry` beyond. Its last, 8.6 s, had only faulty sources | 1.4 s | Deadlines in attempts, and more sources after a failure |
| 6 | Retries on radios wait behind bodies | 23 and 24 s; 44 and 46% `downlink_queue` for typical orders, and 63 and 60% `retry` for the last ten | 16 s | One limit on the queue delay, and fewer bytes: superseded bodies last |
| 7 | The first 4G hop waits in its sender | 21% `send_queue`, or 28 ms. The last settled 4G peers take 0.7 to 1.2 s, mostly after asking a faulty source | 0.4 s | Find what holds that packet: pacing, or the gap before an extra copy |
| 8 | Two syncs precede a handout | 22 to 28% of a small order on LTE-M and weak 4G; real: a third on shared disks | within it | Share one sync between the log and the cursor |

The bodies on NB-IoT and UHF are within twice the time that the whole burst needs, at 1.5 and 1.6 times. They still take up to 410 s, and only fewer bytes can shorten that.

## The rerun

Two questions were set before it. Does the real `flood-drill` at 20,000 processes pass with sessionless starts, constant work for each link event, own orders first and shared syncs,
and where does its time go? Do the storm scenarios pass at full size on that protocol? The second is answered in [the scenario results](scenario-results.md#the-merged-protocol).

**It still fails, with 16,751 misses and no violation. The fleet now joins in time, and the misses that were traced come from two overloaded machines.**
It ran once, with the same scenario, seed and commands, on 102 new virtual machines of 8 cores. They were less contended than the earlier ones, so some of the gain is theirs.

| | 0a6a2e76 | **4761f33e** |
|---|---|---|
| missed: all; on fast / slow links | 45,830; 16,503 / 29,327 | **16,751**; 16,380 / 371 |
| missed: small orders / bodies | 42,952 / 2,878 | 2,646 / 14,105 |
| violations; deliveries not yet due at the end | none; 9,116 | none; 4,715 |
| starts that ran into their timeout | 128 | 0 |
| honest peers whose first order came over 20 s into the burst | 829 | 0 |
| witnesses: busiest 10 s after the warm-up, share of a core | 78 to 97% | 50 to 63% |
| witnesses: CPU time of each, s | 72 to 132 | 48 to 57 |
| socket drops: witnesses / all others | 7,201,884 / 428 | 1,213,652 / 3,572 |
| median machine in the burst: user / kernel / taken by the hypervisor | 17 / 26 / 15% | 19 / 29 / 4% |
| packets late; syncs: p50 / p99, ms | 1.1 / 1,948; 7.6 / 244 | 0.95 / 689; 7.6 / 145 |
| small, wired: half / 90% / last, s | 0.14 / 1.9 / 53 | 0.11 / 0.93 / 84 |
| small, 4G, NAT: half / 90% / last, s | 0.30 / 0.98 / 75 | 0.25 / 0.70 / 46 |
| small, LTE-M: half / 90% / last, s | 0.44 / 1.7 / 140 | 0.39 / 0.86 / 49 |
| small, NB-IoT: half / 90% / last, s | 5.5 / 49 / 155 | 3.2 / 6.8 / 51 |
| small, UHF: half / 90% / last, s | 5.7 / 30 / 153 | 3.1 / 8.4 / 52 |
| 64 KiB, wired: half / 90% / last, s | 1.6 / 3.3 / 86 | 1.2 / 2.6 / 53 |
| 64 KiB, 4G, NAT: half / 90% / last, s | 2.2 / 4.1 / 76 | 2.0 / 2.7 / 40 |
| 64 KiB, LTE-M: half / 90% / last, s | 4.3 / 8.7 / 144 | 3.9 / 5.1 / 47 |

The fastest 90% of small orders on 4G behind NAT spent 73% of their time until the verification, and 26% in the two syncs. On NB-IoT and UHF, 98% was until the verification.

**Why the last were last.** From 5 to 60 s, two machines lost 61% of their CPU time to the hypervisor, and their tasks waited for the disk 94 and 96% of the time, against 5 and 17% on the median machine.
Their syncs took 0.12 s at the median and 1.2 and 1.6 s at the 99th percentile. The records of the 12,480 honest peers behind NAT on LTE-M or faster links, which have 14,505 of the misses, show two causes.
Counted from each order's first record, which is slightly later than its publication:

- **12,480 are one order of 4 KiB, late at every peer.** It was published at 8.6 s at a peer on one of those machines. Half of the peers had its envelope at 11.8 s, the publisher had logged it
  at 16.0 s, and no other peer had the body before 44.5 s. 90% had it 0.8 s later. That was probably [a defect in the expiry of responses](starved-source.md).
  Another body, published on the fourth most contended machine, took 8 s. Neither is in the table's rows.
- **1,953 are at peers on those two machines.** For the last ten small orders on fast links, 72 to 90% of the time is `held`: the order was in the log, and the consumer had not yet asked for it.
  That fits a backlog of handouts, each behind slow syncs.

On the other 100 machines, every other order reached these peers within 15 s. The remaining 2,246 misses, at public peers and on slow links, were not attributed one by one.

**The witnesses still drop packets.** Three quarters of the drops came in the warm-up, where samples of 5 s showed up to 94% of a core until the joins ended. The other 299,000 came in the burst, at no more than 66%.
The witnesses were not profiled, so whether they waited for a shared core or for the disk is unknown. The next run should have fewer peers for each core, or machines of their own.

## After the work on starts, busy sources and queues

**Simulated** at 01aeb0ad, with the command, seed and columns of [the first table](#the-table), and unchanged code. No deadline was missed, no promise violated, and no start timed out.
44,412 of 4.8 million deliveries took over 30 s, all of them bodies on NB-IoT and UHF. The run took 19 minutes and 6.7 core-hours on 32 cores. It was made once, so each "last" is one sample.

| order, link | limit | heard | verified | complete | on disk | **at the consumer** | 99% | fastest 90%: computing / sending / disk / waiting | waiting for | the last ten |
|---|---|---|---|---|---|---|---|---|---|---|
| small, wired | 0.03\* | 0.05 / 0.08 / 0.16 | 0.05 / 0.08 / 0.16 | 0.05 / 0.09 / 0.92 | 0.06 / 0.09 / 0.92 | **0.06 / 0.10 / 2.8** | 0.15 | 2 / 70 / 17 / 11 | `uplink_queue` 8, `send_queue` 3 | `held` 48, `other_header` 48; 10 restarted |
| small, 4G, public | 0.2 | 0.13 / 0.17 / 0.53 | 0.13 / 0.17 / 0.77 | 0.13 / 0.17 / 1.1 | 0.13 / 0.18 / 1.1 | **0.14 / 0.18 / 2.4** | 0.24 | 1 / 64 / 7 / 28 | `send_queue` 23, `uplink_queue` 5 | `held` 52, `other_header` 35; 7 asked a faulty source; 10 restarted |
| small, 4G, NAT | 0.2 | 0.13 / 0.17 / 0.46 | 0.13 / 0.17 / 0.53 | 0.13 / 0.17 / 0.53 | 0.13 / 0.17 / 0.54 | **0.14 / 0.18 / 1.1** | 0.23 | 1 / 64 / 7 / 28 | `send_queue` 23, `uplink_queue` 5 | `held` 32, `propagation` 21 |
| small, 4G, symmetric NAT | 0.2 | 0.12 / 0.17 / 0.33 | 0.13 / 0.17 / 0.56 | 0.13 / 0.17 / 0.57 | 0.13 / 0.17 / 0.57 | **0.14 / 0.18 / 1.0** | 0.22 | 1 / 64 / 7 / 28 | `send_queue` 22, `uplink_queue` 5 | `held` 69, `propagation` 14 |
| small, weak 4G | 0.2\* | 0.16 / 0.20 / 0.70 | 0.16 / 0.20 / 0.97 | 0.17 / 0.21 / 0.98 | 0.20 / 0.24 / 1.0 | **0.23 / 0.27 / 1.3** | 0.33 | 3 / 60 / 27 / 10 | `send_queue` 7, `uplink_queue` 3 | `held` 57, `propagation` 15 |
| small, LTE-M | 0.7 | 0.21 / 0.28 / 2.0 | 0.22 / 0.31 / 2.3 | 0.22 / 0.32 / 2.3 | 0.25 / 0.35 / 2.4 | **0.29 / 0.38 / 2.5** | 0.81 | 3 / 69 / 21 / 7 | each under 3 | `request` 51, `retry` 26; 9 asked a faulty source |
| small, satellite | 0.4\* | 0.40 / 0.44 / 1.6 | 0.40 / 0.51 / 2.7 | 0.41 / 0.52 / 2.7 | 0.44 / 0.55 / 2.8 | **0.47 / 0.58 / 2.8** | 1.4 | 2 / 80 / 13 / 5 | `send_queue` 3 | `retry` 50, `propagation` 19; 7 asked a faulty source |
| small, NB-IoT | 7.9 | 2.3 / 4.3 / 17 | 2.7 / 5.5 / 20 | 2.7 / 5.5 / 20 | 2.7 / 5.6 / 20 | **2.7 / 5.6 / 20** | 10 | 0 / 62 / 2 / 35 | `downlink_queue` 34 | `retry` 59, `downlink_queue` 30 |
| small, UHF | 7.8 | 1.5 / 2.8 / 9.5 | 2.1 / 6.1 / 21 | 2.1 / 6.1 / 22 | 2.1 / 6.2 / 22 | **2.1 / 6.2 / 22** | 11 | 0 / 31 / 3 / 66 | `downlink_queue` 39, `retry` 22 | `retry` 57, `request` 15 |
| 64 KiB, wired | 0.05\* | 0.04 / 0.05 / 0.06 | 0.04 / 0.05 / 0.07 | 0.51 / 0.59 / 0.75 | 0.52 / 0.59 / 0.75 | **0.53 / 0.60 / 1.6** | 0.65 | 1 / 12 / 3 / 84 | `last_pieces` 38, `middle_pieces` 26, `first_piece` 16 | `last_pieces` 34, `held` 27; 10 asked a faulty source |
| 64 KiB, 4G, public | 0.3 | 0.11 / 0.13 / 0.32 | 0.11 / 0.13 / 0.45 | 0.78 / 0.90 / 1.4 | 0.79 / 0.91 / 1.4 | **0.80 / 0.92 / 1.9** | 1.0 | 0 / 22 / 2 / 75 | `middle_pieces` 39, `first_piece` 23, `last_pieces` 7 | `middle_pieces` 32, `held` 21 |
| 64 KiB, 4G, NAT | 0.3 | 0.11 / 0.12 / 0.21 | 0.11 / 0.12 / 0.40 | 1.1 / 1.3 / 2.0 | 1.1 / 1.4 / 2.0 | **1.2 / 1.4 / 2.0** | 1.5 | 0 / 15 / 1 / 84 | `middle_pieces` 53, `first_piece` 14, `last_pieces` 13 | `middle_pieces` 73, `first_piece` 11 |
| 64 KiB, 4G, symmetric NAT | 0.3 | 0.11 / 0.12 / 0.24 | 0.11 / 0.12 / 0.25 | 1.5 / 1.7 / 2.3 | 1.5 / 1.7 / 2.3 | **1.5 / 1.7 / 2.3** | 1.9 | 0 / 11 / 1 / 88 | `middle_pieces` 69, `first_piece` 12, `last_pieces` 5 | `middle_pieces` 70, `first_piece` 12; 8 asked a faulty source |
| 64 KiB, weak 4G | 0.7\* | 0.14 / 0.16 / 0.27 | 0.14 / 0.17 / 0.46 | 1.6 / 1.8 / 2.7 | 1.7 / 1.9 / 2.7 | **1.7 / 1.9 / 2.8** | 2.3 | 1 / 43 / 5 / 51 | `middle_pieces` 40, `other_traffic` 4, `first_piece` 4 | `middle_pieces` 37, `pieces` 33; 10 asked a faulty source |
| 64 KiB, LTE-M | 2.0\* | 0.19 / 0.23 / 0.91 | 0.19 / 0.24 / 1.2 | 2.9 / 3.2 / 4.6 | 2.9 / 3.2 / 4.6 | **3.0 / 3.3 / 4.7** | 3.6 | 0 / 68 / 3 / 29 | `first_piece` 12, `middle_pieces` 9, `other_traffic` 6 | `pieces` 42, `last_pieces` 19 |
| 64 KiB, satellite | 1.0\* | 0.38 / 0.41 / 0.55 | 0.38 / 0.49 / 2.5 | 3.1 / 3.9 / 6.0 | 3.1 / 4.0 / 6.0 | **3.1 / 4.0 / 6.0** | 5.1 | 1 / 30 / 3 / 67 | `middle_pieces` 32, `first_piece` 24, `last_pieces` 7 | `last_pieces` 31, `middle_pieces` 23; 7 asked a faulty source |
| 64 KiB, NB-IoT | 23\*; 99 | 2.9 / 5.0 / 9.2 | 3.4 / 6.0 / 17 | 118 / 132 / 154 | 118 / 132 / 154 | **118 / 132 / 154** | 143 | 0 / 23 / 0 / 77 | `other_traffic` 65, `first_piece` 5, `middle_pieces` 4 | `other_traffic` 71, `pieces` 15 |
| 64 KiB, UHF | 55\*; 258 | 1.1 / 2.2 / 6.8 | 1.4 / 5.1 / 21 | 307 / 377 / 446 | 307 / 377 / 446 | **307 / 377 / 446** | 391 | 0 / 20 / 0 / 80 | `other_traffic` 73, `first_piece` 4 | `other_traffic` 76, `pieces` 14; 7 asked a faulty source |

| | obstacle | first table | now | twice the limit | what stands in the way |
|---|---|---|---|---|---|
| 1 | Small orders on NB-IoT and UHF wait for retries | half 3.4 and 3.0 s; last 23 and 24 | 2.7 and 2.1; 20 and 22 | 16 s | A shorter queue makes bodies late under bursty loss ([forecast](queue-forecast.md)). The last UHF body went from 410 to 446 s |
| 2 | 64 KiB on 4G waits for its sources | half 1.3 s; last 2.3 | 1.2; 2.3 | 0.6 s | The public uplinks. Those behind NAT are still unused ([busy sources](busy-sources.md)) |
| 3 | Restarted peers wait for their start | 10 s | 2.8 | 0.4 s | Not traced beyond `held` and `other_header` |
| 4 | The last LTE-M peer asks faulty sources | 8.6 s | 2.5 | 1.4 s | Nothing was changed for it, so the difference may be chance |
| 5 | The last settled 4G peer | 0.7 to 1.2 s | 1.0 to 1.2 | 0.4 s | Behind NAT, `held` is now its largest share. The [reordering window](reordering-window.md) of commands explains at most 0.25 s of that |
| 6 | The first 4G hop waits in its sender | 21% | 23% | | It is the hub's full uplink. Four other sequences of its packets gained nothing |

## A power cut of the whole fleet

The question, set before the run: do real witnesses, sockets and disks agree with the simulator when all 20,000 peers lose power and return during a burst?
One machine cannot answer it, since it gives honest latencies for about 600 processes, and cannot cut its own power.

**No promise was violated, and nothing was late on LTE-M or a faster link. It fails with 6,315 missed deadlines on UHF and NB-IoT, where the simulator misses 917.
The simulator is too optimistic about the witnesses: 4,962 of the 16,000 honest starts timed out, against 18.**

`blackout-drill` has the fleet of `flood-drill`, 20% loss and 71 orders at 50 a minute, a fifth of them commands. A valley of 1,000 peers is cut off from 10 to 35 s. All peers lose power at 50 s, and start at 85 s.
It ran once, at 44cd34af, whose protocol is that of 32730106. The 8 witnesses each had an AMD EPYC virtual machine with 4 cores, and the other peers shared 138 with 8 cores, which is 18 for each core.
Loss and the partition are the link model's. The power cut was real: a file written without a sync was gone on all 146 machines, and 16 peers removed an interrupted append.

```sh
quorumcast-lab cluster scenarios/blackout-drill.json --hosts HOSTS --share N --start TIME --linger 0s \
    --power-cut-shares 146 --witness-shares --directory DIR --record FILE    # after the cut, again with --resume
quorumcast-lab cluster merge FILE... --timeline
quorumcast-lab simulate scenarios/blackout-drill.json --timeline
```

| | simulated | **real** |
|---|---|---|
| violations | none | none |
| missed: LTE-M and faster / NB-IoT / UHF | 0 / 15 / 902 | 0 / **87** / **6,228** |
| end of the run; deliveries not yet due then | 577 s; 0 | 240 s; 5,665, on NB-IoT and UHF |
| starts that timed out: LTE-M and faster / NB-IoT / UHF | 0 / 0 / 18 | **3,597** / **535** / **830** |
| commands `overtaken`; `interrupted` | 37; 0 | 4; 12 |
| witnesses: busiest 10 s, share of a core | up to 53% | 70 to 89% |
| socket drops: witnesses / all others | 16,000 at wired peers | 3,342,023 / 15,697 |
| small, wired: half / 90% / last, s | 0.05 / 0.24 / 6.2 | 0.29 / 3.0 / 25 |
| small, 4G, NAT | 0.13 / 0.39 / 7.0 | 0.39 / 2.0 / 21 |
| the same, until its verification | 0.11 / 0.14 / 0.50 | 0.16 / 0.41 / 11 |
| small, LTE-M | 0.24 / 0.52 / 8.1 | 0.49 / 2.6 / 22 |
| small, NB-IoT | 5.2 / 9.6 / 23 | 5.5 / 13 / 38 |
| small, UHF | 12 / 23 / 115 | 16 / 35 / over 224 |
| 64 KiB, 4G, NAT | 1.1 / 1.3 / 3.6 | 3.1 / 4.1 / 16 |
| 64 KiB, LTE-M | 2.9 / 3.2 / 5.5 | 5.1 / 6.4 / 17 |
| 64 KiB, NB-IoT | 195 / 211 / 241 | 198 / 214 / after the end |
| last catch-up: valley; LTE-M; NB-IoT, s | 30; 10; 130 | 33; 33; 139 |
| 4G, NAT: bytes received; CPU time | 1.02 MB; 1.66 s | 1.00 MB; 1.61 s |

**Every miss.** They are spread over all machines, 19 to 74 on each. The quarter that lost the least CPU time to the hypervisor has 1,363, and the worst quarter 1,857. So this time the hosts are not the main cause.

| misses | peers and orders | what the records show |
|---|---|---|
| 5,217 | UHF, small orders of the 40 s after the start | The header came after the deadline. Half of these stations verified their first new order over 30 s after the start, against 3.2 s on 4G |
| 951 | the same | The header was verified in time, and the order reached the log 10 s later at the median. Four orders have 891 of them. Not traced further |
| 31 | the same | In the log in time, and held |
| 27 | NB-IoT, the first four orders after the start | 17 late headers, 5 late in the log, 5 held |
| 58 | NB-IoT, the first two bodies of the run | The simulator misses 15 bodies there too |
| 31 | UHF (29) and NB-IoT, small orders before the cut | 27 late headers, 1 late in the log, 3 held. One order had not reached one UHF station 155 s after the start; that station changed its catch-up partner six times |

The first four rows are a defect of the product, which the simulator shows at a seventh of the size: 893 of its 917 misses are small orders after the return. At `--scale 0.05` it has 16.
A returning UHF station overflows its own link: it dropped 25 packets at its uplink and 142 at its downlink in the real run. Witnesses that answer late probably prolong that, but this was not isolated.
After the later changes for slow stations, [the simulator misses 25](full-size-runs.md#the-final-protocol). The real run was not repeated.

**The witnesses were saturated although they were alone.** For the first 20 s after the start, each was sent about 13,000 packets a second, and read 4,200 to 7,900. The hypervisor took 9 to 42% of their machines' CPU time.
The runner overstates their cost: its socket makes one system call for each packet, runs the link model and has none of a hub's batching, and each packet passes a tunnel. So this is an upper bound, and no measurement of the shipped daemon,
which answers 60,000 starts in 20 s [when nothing else asks](../docs/performance.md#starts-of-the-whole-fleet). A witness has not been profiled under both starts and joins.
The wrong guess from the rerun was that a shared core had caused the drops in the warm-up. A witness starts at a random time in its first half, and until then it is sent 18,000 packets a second.

**The hosts were shared.** In the 20 s after the start, the median machine spent 23% of its time in programs, 27% in the kernel and lost 21% to the hypervisor; the worst lost 63%. Packets were 0.95 / 974 ms late and syncs took 5.4 / 244 ms, at p50 / p99.
Before the cut, 99% of small orders on 4G took 0.8 s on the best quarter of the machines, and 3.2 s on the worst. The last ones on fast links were all just after the start, and 43 to 82% of their time was `held`.

## The release

**Simulated** at f0455289, with the command, seed and columns of [the first table](#the-table). No deadline was missed, no promise violated, and no start timed out.
44,064 of 4.8 million deliveries took over 30 s, all of them bodies on NB-IoT and UHF. The run took 33 minutes on 32 cores. It was made once, so each "last" is one sample.

| order, link | limit | heard | verified | complete | on disk | **at the consumer** | 99% | fastest 90%: computing / sending / disk / waiting | waiting for | the last ten |
|---|---|---|---|---|---|---|---|---|---|---|
| small, wired | 0.03\* | 0.05 / 0.08 / 0.17 | 0.05 / 0.08 / 0.17 | 0.05 / 0.08 / 0.92 | 0.06 / 0.09 / 0.92 | **0.06 / 0.09 / 2.4** | 0.14 | 2 / 70 / 17 / 11 | `uplink_queue` 8, `send_queue` 3 | `held` 50, `other_header` 47; 10 restarted |
| small, 4G, public | 0.2 | 0.13 / 0.17 / 0.36 | 0.13 / 0.17 / 0.72 | 0.13 / 0.17 / 1.1 | 0.13 / 0.18 / 1.1 | **0.14 / 0.18 / 3.2** | 0.23 | 1 / 64 / 7 / 28 | `send_queue` 22, `uplink_queue` 5 | `held` 59, `other_header` 29; 7 asked a faulty source; 10 restarted |
| small, 4G, NAT | 0.2 | 0.13 / 0.17 / 1.1 | 0.13 / 0.17 / 1.1 | 0.13 / 0.17 / 2.9 | 0.13 / 0.17 / 2.9 | **0.14 / 0.18 / 2.9** | 0.22 | 1 / 64 / 7 / 28 | `send_queue` 22, `uplink_queue` 5 | `other_header` 41, `held` 35 |
| small, 4G, symmetric NAT | 0.2 | 0.12 / 0.17 / 0.47 | 0.13 / 0.17 / 0.63 | 0.13 / 0.17 / 0.63 | 0.13 / 0.17 / 0.63 | **0.14 / 0.18 / 0.72** | 0.22 | 1 / 64 / 7 / 28 | `send_queue` 22, `uplink_queue` 5 | `retry` 33, `held` 25; 7 asked a faulty source |
| small, weak 4G | 0.2\* | 0.16 / 0.20 / 0.82 | 0.16 / 0.20 / 1.1 | 0.17 / 0.21 / 1.1 | 0.20 / 0.24 / 1.1 | **0.23 / 0.27 / 1.2** | 0.32 | 3 / 60 / 26 / 10 | `send_queue` 7, `uplink_queue` 3 | `retry` 49, `held` 17; 7 asked a faulty source |
| small, LTE-M | 0.7 | 0.21 / 0.28 / 6.2 | 0.22 / 0.31 / 6.6 | 0.22 / 0.31 / 6.6 | 0.26 / 0.34 / 6.7 | **0.29 / 0.38 / 7.0** | 0.81 | 3 / 69 / 21 / 7 | each under 3 | `request` 90, `propagation` 5; 9 asked a faulty source |
| small, satellite | 0.4\* | 0.39 / 0.44 / 1.6 | 0.40 / 0.50 / 2.9 | 0.41 / 0.51 / 2.9 | 0.44 / 0.54 / 2.9 | **0.47 / 0.57 / 3.0** | 1.4 | 2 / 80 / 13 / 5 | each under 3 | `request` 38, `retry` 37; 10 asked a faulty source |
| small, NB-IoT | 7.9 | 2.3 / 4.4 / 10 | 2.7 / 5.6 / 20 | 2.7 / 5.6 / 20 | 2.7 / 5.6 / 20 | **2.7 / 5.7 / 20** | 9.9 | 0 / 62 / 2 / 35 | `downlink_queue` 34 | `retry` 54, `downlink_queue` 26 |
| small, UHF | 7.8 | 1.5 / 2.7 / 8.8 | 2.0 / 6.1 / 20 | 2.1 / 6.1 / 24 | 2.1 / 6.2 / 24 | **2.1 / 6.2 / 24** | 10 | 0 / 31 / 3 / 66 | `downlink_queue` 38, `retry` 22, `request` 3 | `retry` 44, `other_header` 25 |
| 64 KiB, wired | 0.05\* | 0.04 / 0.06 / 0.08 | 0.04 / 0.06 / 0.08 | 0.53 / 0.58 / 0.75 | 0.54 / 0.58 / 0.75 | **0.55 / 0.59 / 1.4** | 0.66 | 1 / 12 / 3 / 85 | `last_pieces` 38, `middle_pieces` 27, `first_piece` 16 | `last_pieces` 36, `middle_pieces` 20; 10 asked a faulty source |
| 64 KiB, 4G, public | 0.3 | 0.11 / 0.13 / 0.22 | 0.11 / 0.13 / 0.49 | 0.79 / 0.91 / 1.5 | 0.80 / 0.91 / 1.5 | **0.81 / 0.92 / 1.5** | 1.0 | 0 / 22 / 2 / 76 | `middle_pieces` 39, `first_piece` 23, `last_pieces` 7 | `middle_pieces` 38, `last_pieces` 17; 8 asked a faulty source |
| 64 KiB, 4G, NAT | 0.3 | 0.11 / 0.13 / 0.22 | 0.11 / 0.13 / 0.44 | 1.2 / 1.4 / 1.9 | 1.2 / 1.4 / 1.9 | **1.2 / 1.4 / 1.9** | 1.5 | 0 / 15 / 1 / 84 | `middle_pieces` 52, `first_piece` 15, `last_pieces` 13 | `middle_pieces` 69, `first_piece` 13; 7 asked a faulty source |
| 64 KiB, 4G, symmetric NAT | 0.3 | 0.11 / 0.13 / 0.22 | 0.11 / 0.13 / 0.44 | 1.5 / 1.7 / 2.2 | 1.5 / 1.7 / 2.2 | **1.5 / 1.7 / 2.4** | 1.9 | 0 / 11 / 1 / 88 | `middle_pieces` 68, `first_piece` 12, `last_pieces` 5 | `middle_pieces` 66, `first_piece` 16; 8 asked a faulty source |
| 64 KiB, weak 4G | 0.7\* | 0.15 / 0.17 / 0.28 | 0.15 / 0.17 / 0.29 | 1.6 / 1.8 / 3.3 | 1.7 / 1.9 / 3.3 | **1.7 / 1.9 / 3.4** | 2.3 | 1 / 43 / 5 / 51 | `middle_pieces` 40, `other_traffic` 4, `first_piece` 4 | `middle_pieces` 36, `pieces` 34; 10 asked a faulty source |
| 64 KiB, LTE-M | 2.0\* | 0.20 / 0.24 / 4.8 | 0.20 / 0.24 / 5.1 | 2.9 / 3.2 / 8.0 | 2.9 / 3.2 / 8.0 | **3.0 / 3.3 / 8.1** | 3.6 | 0 / 68 / 3 / 29 | `first_piece` 12, `middle_pieces` 10, `other_traffic` 6 | `pieces` 35, `request` 18 |
| 64 KiB, satellite | 1.0\* | 0.38 / 0.41 / 0.54 | 0.39 / 0.50 / 1.5 | 3.1 / 3.9 / 5.8 | 3.1 / 3.9 / 5.8 | **3.2 / 4.0 / 5.9** | 4.8 | 1 / 29 / 3 / 67 | `middle_pieces` 32, `first_piece` 24, `last_pieces` 6 | `middle_pieces` 34, `last_pieces` 25; 7 asked a faulty source |
| 64 KiB, NB-IoT | 23\*; 99 | 3.1 / 5.1 / 9.1 | 3.5 / 6.0 / 18 | 118 / 132 / 153 | 118 / 132 / 153 | **118 / 132 / 153** | 143 | 0 / 23 / 0 / 77 | `other_traffic` 65, `first_piece` 6, `middle_pieces` 4 | `other_traffic` 69, `pieces` 16 |
| 64 KiB, UHF | 55\*; 258 | 1.1 / 2.2 / 4.9 | 1.4 / 4.9 / 16 | 307 / 376 / 439 | 307 / 376 / 439 | **307 / 376 / 439** | 388 | 0 / 20 / 0 / 80 | `other_traffic` 73, `first_piece` 4 | `other_traffic` 76, `pieces` 14 |

The medians and 99th percentiles are those of 01aeb0ad. **The last peers are worse:** a small order took 2.9 s on settled 4G and 7.0 s on LTE-M, against 1.2 and 2.5 s, and 64 KiB 8.1 s on LTE-M, against 4.7.
Nine of the last ten small orders on LTE-M had asked a faulty source, as in the first table, where the last took 8.6 s. So the 2.5 s was probably chance. They were not traced further.

## After the fifth round's fixes

Questions, set before the runs:

1. What did the safety fixes since 29166018 cost in `basin-flood` at full size, and where is its tail now? The run needs 32 cores and 51 GiB for half an hour, so it gets a machine of its own.
2. With the daemon's own socket code at the witnesses, do 20,000 real starts after a power cut agree with the simulator? One machine gives honest latencies for about 600 processes.

**The safety fixes cost `basin-flood` nothing measurable.** At ac974cbb it missed nothing, and its last small order took 2.9 s on 4G, 7.0 s on LTE-M, 20 s on NB-IoT and 23 s on UHF, as in [the release](#the-release). [A trace](last-fast-peer.md) explains the first.

### The flood burst

**Simulated** at 80e15213, once, with the command, seed and limits of [the first table](#the-table). No deadline was missed and no promise violated. 41,640 deliveries took over 30 s, all of them bodies on NB-IoT and UHF. The run took 24 minutes on 32 cores.
The report omits shares below 3%, so those are remainders.

| order, link | limit | verified | on disk | **at the consumer** | 99% | fastest 90%: computing / sending / disk / waiting | waiting for | the last ten |
|---|---|---|---|---|---|---|---|---|
| small, wired | 0.03\* | 0.05 / 0.09 / 0.33 | 0.05 / 0.09 / 0.92 | **0.06 / 0.10 / 3.7** | 0.31 | 1 / 70 / 18 / 11 | `uplink_queue` 8 | `held` 56, `other_header` 41; 10 restarted |
| small, 4G, public | 0.2 | 0.13 / 0.17 / 0.66 | 0.13 / 0.18 / 1.3 | **0.14 / 0.18 / 3.2** | 0.38 | 1 / 63 / 7 / 29 | `send_queue` 23, `uplink_queue` 5 | `held` 60, `other_header` 30; 10 restarted |
| small, 4G, NAT | 0.2 | 0.12 / 0.17 / 0.81 | 0.13 / 0.17 / 0.82 | **0.13 / 0.18 / 1.1** | 0.38 | 1 / 63 / 7 / 29 | `send_queue` 23, `uplink_queue` 5 | `retry` 50, `held` 15; 7 asked a faulty source |
| small, 4G, symmetric NAT | 0.2 | 0.12 / 0.17 / 0.50 | 0.13 / 0.17 / 0.50 | **0.13 / 0.18 / 0.51** | 0.38 | 1 / 64 / 7 / 28 | `send_queue` 23, `uplink_queue` 5 | `propagation` 54, `request` 25; 9 asked a faulty source |
| small, weak 4G | 0.2\* | 0.16 / 0.20 / 0.98 | 0.20 / 0.24 / 1.0 | **0.23 / 0.27 / 1.2** | 0.46 | 3 / 60 / 27 / 10 | `send_queue` 7, `uplink_queue` 3 | `retry` 34, `held` 23; 7 asked a faulty source |
| small, LTE-M | 0.7 | 0.22 / 0.31 / 1.5 | 0.25 / 0.35 / 1.6 | **0.28 / 0.39 / 1.7** | 0.80 | 3 / 69 / 21 / 7 | each under 3 | `retry` 45, `request` 21; 8 asked a faulty source |
| small, satellite | 0.4\* | 0.40 / 0.51 / 2.2 | 0.44 / 0.55 / 2.2 | **0.47 / 0.58 / 2.3** | 1.4 | 2 / 80 / 13 / 5 | each under 3 | `retry` 67, `propagation` 23 |
| small, NB-IoT | 7.9 | 2.7 / 5.8 / 21 | 2.8 / 5.9 / 21 | **2.8 / 5.9 / 21** | 10 | 0 / 60 / 2 / 37 | `downlink_queue` 36 | `retry` 65, `downlink_queue` 21 |
| small, UHF | 7.8 | 2.4 / 6.7 / 21 | 2.5 / 6.8 / 21 | **2.5 / 6.8 / 21** | 11 | 0 / 27 / 2 / 70 | `downlink_queue` 43, `retry` 21 | `retry` 71, `downlink_queue` 13 |
| 64 KiB, wired | 0.05\* | 0.04 / 0.05 / 0.07 | 0.48 / 0.55 / 0.70 | **0.50 / 0.56 / 0.71** |  | 1 / 12 / 3 / 84 | `last_pieces` 36, `middle_pieces` 28 | `last_pieces` 44; 10 asked a faulty source |
| 64 KiB, 4G, NAT | 0.3 | 0.11 / 0.12 / 0.33 | 1.1 / 1.3 / 2.1 | **1.2 / 1.3 / 2.1** |  | 0 / 15 / 1 / 84 | `middle_pieces` 52, `first_piece` 15 | `middle_pieces` 70 |
| 64 KiB, 4G, symmetric NAT | 0.3 | 0.11 / 0.12 / 0.23 | 1.5 / 1.7 / 2.3 | **1.5 / 1.7 / 2.4** |  | 0 / 11 / 1 / 88 | `middle_pieces` 69, `first_piece` 12 | `middle_pieces` 74; 9 asked a faulty source |
| 64 KiB, LTE-M | 2.0\* | 0.19 / 0.24 / 1.3 | 2.9 / 3.2 / 4.8 | **3.0 / 3.2 / 4.9** |  | 1 / 68 / 3 / 28 | `first_piece` 12, `middle_pieces` 9 | `pieces` 41, `last_pieces` 21 |
| 64 KiB, NB-IoT | 23\*; 99 | 3.8 / 6.2 / 19 | 116 / 131 / 151 | **116 / 131 / 151** |  | 0 / 23 / 0 / 77 | `other_traffic` 65 | `other_traffic` 69 |
| 64 KiB, UHF | 55\*; 258 | 1.8 / 5.5 / 16 | 301 / 370 / 463 | **301 / 370 / 463** |  | 0 / 20 / 0 / 80 | `other_traffic` 75 | `other_traffic` 77 |

| last small order at settled peers, s | limit | target | ac974cbb | now | what stands in the way |
|---|---|---|---|---|---|
| 4G | 0.2 | 0.6 | 2.9 | **1.2** | Requests to faulty sources and their retries. The 2.9 s was one peer's wait after a false outage, which is not fixed and did not recur |
| LTE-M | 0.7 | 1.5 | 7.0 | **1.7** | The same retries |
| NB-IoT | 7.9 | 16 | 20 | **21** | Retries behind bodies, on a downlink that is 90% busy. A shorter queue makes bodies late ([forecast](queue-forecast.md)) |
| UHF | 7.8 | 16 | 23 | **21** | The same, at 95% |

Two figures got worse. The median small order on UHF rose from 2.1 to 2.5 s, which is the [cost of the faster bodies](queue-forecast.md), and the last 64 KiB there still rose from 446 to 463 s.
The 99th percentile of small orders on 4G rose from 0.23 to 0.38 s, and at wired peers from 0.14 to 0.31 s. One order is over 1% of those deliveries, so a single slower publication could explain it. It was not traced.

At the same commit, `mass-wipe` at full size misses nothing, and none of its 8,000 starts times out. **285 fences, or 3.6%, are open after 25 s,** against a target of 1%. The last closes after 32 s.
**`basin-drill` misses 321 deadlines instead of 282,** so the gain of its reduced fleet did not carry over. All but one are on UHF, and 294 are small orders, of which 63 follow a return. The last small order takes 53 s instead of 127.
That run precedes the fix of B3801, and was not traced. In the reduced fleet, the late stations had got a rotation in duplicate parts ([slow restarts](slow-restarts.md)).

### Small fleets

Real, with 100 peers and the [earlier method](cost-of-the-fifth-round-fixes.md#method), except that the three scenarios ran side by side. 29166018 and 88a57dd3 alternated three times, and no run missed a deadline.

| last consumer, s | 29166018 | 88a57dd3 |
|---|---|---|
| `compare-small` | 0.29, 0.10, 0.09 | 0.10, 0.11, 0.10 |
| `compare-large` | 0.78, 0.78, 0.85 | 0.79, 0.78, 0.81 |
| `compare-burst` | 0.89, 0.90, 0.88 | 0.85, 0.92, 0.80 |
| CPU time of the machine for all three | 436, 423, 415 | 454, 461, 451 |

The host disturbed the first run of 29166018. Latency is unchanged, and **CPU time is 7% higher** at the median. That includes the lab's runner, whose witnesses have changed, and was not profiled.

### The power cut, on real processes again

**The starts now agree with the simulator, and no start on LTE-M or a faster link was late. The run still fails, with 40 missed deadlines on NB-IoT and UHF instead of 6,315.** No promise was otherwise violated.

It ran once, at 80e15213, with the scenario, seed, commands and numbers of machines of [the earlier run](#a-power-cut-of-the-whole-fleet). The witnesses used the daemon's socket code, with `net.core.rmem_max` at 4 MiB. A file written without a sync was gone on all 146 machines.
The machines were less contended than the earlier ones: in the 20 s after the start, the median one lost 2% of its CPU time to the hypervisor instead of 21%. So some of the gain is theirs, and the run does not separate the changes to the product from those to the runner.

| | real, 44cd34af | **real** | simulated |
|---|---|---|---|
| missed: LTE-M and faster / NB-IoT / UHF | 0 / 87 / 6,228 | 0 / **8** / **32** | 0 / 11 / 7 |
| missed: small orders / bodies | | 35 / 5 | 2 / 16 |
| deliveries not yet due when the real runs ended at 240 s | 5,665 | 7,804 | 0 |
| starts on LTE-M and faster that were unconfirmed after 15 s | not measured | 0 of 13,760 | 0 of 13,760 |
| starts that timed out: LTE-M and faster / NB-IoT / UHF | 3,597 / 535 / 830 | 0 / 5 / 9 | 0 / 0 / 0 |
| confirmation on 4G behind NAT: half / 99% / last, s | | 2.6 / 6.5 / 8.7 | 3.7 / 8.1 / 10.9 |
| the same on LTE-M | | 3.3 / 7.1 / 9.8 | 4.3 / 7.9 / 11.7 |
| the same on UHF | | 10.7 / 23 / 35 | 11.3 / 23 / 31 |
| socket drops | 3,357,720 | 146,088, nine tenths at the witnesses | |
| commands `overtaken`; `interrupted` | 4; 12 | 2; 4 | 32; 0 |

Seconds until half / 90% / the last consumer, with the limits of [the first table](#the-table), which assume no restart:

| order, link | limit | simulated | real: verified | real: on disk | **real: at the consumer** | fastest 90%: until verified / disk / held | the last ten |
|---|---|---|---|---|---|---|---|
| small, wired | 0.03 | 0.05 / 0.25 / 5.9 | 0.06 / 0.18 / 7.8 | 0.07 / 0.28 / 11 | **0.08 / 0.43 / 15** | 46 / 11 / 43 | until verified 42, `held` 35, syncs 24 |
| small, 4G, NAT | 0.2 | 0.13 / 0.39 / 8.9 | 0.14 / 0.23 / 9.5 | 0.16 / 0.37 / 12 | **0.18 / 0.46 / 14** | 61 / 11 / 28 | until verified 61, syncs 21, `held` 18 |
| small, LTE-M | 0.7 | 0.24 / 0.57 / 9.7 | 0.24 / 0.62 / 12 | 0.25 / 0.67 / 16 | **0.33 / 0.72 / 16** | 74 / 7 / 19 | until verified 58, syncs 23, `held` 19 |
| small, NB-IoT | 7.9 | 5.0 / 9.5 / 23 | 4.6 / 10 / 34 | 4.6 / 10 / 34 | **4.8 / 10 / 35** | 95 / 0 / 5 | until verified 87, `held` 10 |
| small, UHF | 7.8 | 4.5 / 12 / 33 | 4.2 / 11 / 62 | 4.3 / 11 / 62 | **4.5 / 12 / 62** | 93 / 0 / 7 | until verified 66, `held` 32 |
| 64 KiB, 4G, NAT | 0.3 | 1.1 / 1.3 / 1.9 | | 1.3 / 1.5 / 6.0 | **1.3 / 1.5 / 9.8** | 100 / 0 / 0 | until complete 57, `held` 38 |
| 64 KiB, LTE-M | 2.0 | 2.8 / 3.1 / 4.9 | | 3.1 / 3.5 / 7.4 | **3.1 / 3.5 / 10** | 100 / 0 / 0 | until complete 66, `held` 29 |
| 64 KiB, NB-IoT | 99 for the burst | 194 / 208 / 246 | | 195 / 210 / 223 | **195 / 210 / 223** | 100 / 0 / 0 | until complete 99 |

In the 20 s after the start, the median machine spent 19% of its time in programs, 23% in the kernel and 2% waiting for its disk. The worst lost 65% to the hypervisor.
Packets were 0.67 / 244 ms late and syncs took 2.3 / 61 ms, at p50 / p99. The witnesses' busiest 10 s took 88 to 107% of a core, so they are still saturated for that long.

**Why the last were last.** The last small order of every class is one of the first two after the start, published 2 to 3 s after it, at a peer that had just restarted. On fast links, all of the last ten were on machines that the report counts as limited.
All 35 late small orders followed the return, on NB-IoT or UHF. They were not traced one by one; [slow restarts](slow-restarts.md) has the causes in the simulator. Of the 5 late bodies, those that the report lists are the first 16 KiB on NB-IoT, 6 to 7 s late.

The run used about 190 core-hours. Its records take 90 MB, so they were merged on one of the machines.

### Readers of a long history

Real, on an idle machine with 32 AMD EPYC cores. 29166018 and dae887e1 alternated three times, and the two cases ran side by side.

| | 29166018 | dae887e1 |
|---|---|---|
| `log` with 6,000 commands of one subject, s | 33.1, 28.9, 28.7 | 0.4, 0.3, 0.4 |
| `coverage` of 1,000 of them, s | 44.0, 42.5, 45.1 | 0.8, 0.9, 0.9 |
| `/metrics` with 1,440 skipped commands, on a tenth of a core, s | 69.8, 71.0, 73.9 | 0.4, 0.3, 0.3 |
