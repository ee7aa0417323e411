# Tunnels

**Problem.** A peer behind a firewall that passes only TCP port 443 had no neighbor.

## Choices

| Question | Rejected | Chosen |
|---|---|---|
| Whom to dial | Only contacts, pinned as neighbors. 3,000 such stations would need 1,500 links at each of 8 witnesses, which admit 300, and the overlay could not replace a hostile one | Contacts first. Once one tunnel has worked, any address that the overlay pings. Descriptors are unchanged, so an address without a listener costs a refused connection and a backoff |
| When to dial | When one contact is silent: every dead witness would get the whole fleet's SYNs | When no contact answers and no link outside the site is responsive |
| Where the decision lives | In the core. Hostile peers wrap the core, and a timer there would change every seeded run | `route.Router`, between the core and the sockets, without a timer |
| The test for a return to UDP | The request of `doctor`, whose budget is 2 answers a second | An overlay ping that bypasses the tunnel |
| A client's address at the listener | A separate IPv6 range, which breaks the choice of descriptors by IP version and the handshake limits by prefix | Its TCP address. If UDP arrives from the same address, UDP wins |
| Names that only the proxy resolves | No support | A substitute address in 100::/64 |

These were decided by reasoning; only the chosen design was built.

## The model against the kernel

Branch that ends at a717a8ec, `experiments/tcpcheck`: 100 real tunnels for 20 s between two network namespaces, through a TUN relay that drops 20% in each direction (Linux 7.3).
The kernel had no netem, and did not allow CUBIC in a namespace. *Small* is 300 bytes every 200 ms, and *bulk* keeps the queue full. Model ranges are two runs.

| Round trip | | Small: p90, p99 (s) | Bulk: kB/s | Bulk: ended by the stall timeout |
|---|---|---|---|---|
| 20 ms | Reno, real | 2.5, 7.7 | 17 | 22% |
| | BBR, real | 1.2, 6.0 | 77 | 7% |
| | First model | 0.5, 3.2 | 41 | 9% |
| | Model | 1.0–1.6, 5.5–6.3 | 18–21 | 11–17% |
| 80 ms | Reno, real | 2.4, 8.4 | 12 | 22% |
| | BBR, real | 1.7, 7.0 | 111 | 0% |
| | First model | 1.5, 6.5 | 22 | 4% |
| | Model | 2.2–2.9, 8.1–8.9 | 12–13 | 6–13% |

The first model timed the newest acknowledged segment. Linux times the oldest, or the echoed timestamp, so each lost acknowledgement lengthens the timeout: 41 to 32 kB/s at 20 ms.
Reno's decrease instead of CUBIC's gave 25, and a slower decay of the variation, with loss during the handshake too, gave 18 to 21. The model still stalls less often than Reno.
A real tunnel opened in 0.4 to 1.0 s at the median, and in 1.6 to 4.2 s at p90.

## Real daemons

`TestExperimentTunnel` on that branch: one station without UDP behind the same relay, 11 other peers, Reno, 50 orders a minute, a fifth of them 64 KiB. One run each; median and maximum in seconds.

| | Small, to it | Small, from it | 64 KiB, to it | 64 KiB, from it |
|---|---|---|---|---|
| UDP, 20 ms | 0.02, 0.03 | 0.03, 0.04 | 0.13, 0.17 | 0.12, 0.14 |
| TCP, 20 ms | 0.02, 0.04 | 0.03, 0.05 | 0.6, 1.5 | 1.2, 1.8 |
| TCP, 20 ms, tinyproxy | 0.03, 0.04 | 0.03, 1.8 | 0.7, 1.0 | 3.0, 6.0 |
| TCP, 80 ms | 0.05, 0.15 | 0.06, 0.65 | 1.2, 1.6 | 2.9, 4.4 |
| TCP, 80 ms, 3 listeners | 0.06, 0.66 | 0.06, 0.33 | 1.7, 2.0 | 5.2, 6.9 |

Several connections hide the stalls of each: one alone has a p99 of 8 s. Without loss, a start took 3.1 s, of which 2.1 s is the wait for UDP.
An order that was published just after a firewall began to drop UDP took 18 s. With 9,000 orders, the station's peak memory was 29.3 MiB on either path.
The router costs a peer without tunnels 54 ns for a sent and a received datagram. The ARMv7 binary has 18.0 MB.

The station measured an uplink of 355 kbit/s and an MTU of 576 through its tunnels, and would have kept both after a return to UDP. It now measures again.

## Simulated

`udp-blocked` at scale 0.4 misses nothing on seeds 1 to 3. At full size (0dc23131), no peer without UDP misses anything: their last small order takes 2.8 s, and the last large one 5.8 s.
Seed 1 passes. Seeds 2 and 3 have 27 and 4 late deliveries, all at NB-IoT stations that use UDP.
The traced station of seed 2 opened no tunnel, and got no order for 28 s after the hubs lost power. Seed 3 is one order of 16 KiB, which is also late twice at scale 0.2 (78bab2f3).
There it reaches the hubs 0.3 s later than from a publisher with UDP, and the last NB-IoT station after 35 s instead of 28.

A variant at scale 0.1 wipes 30 4G stations without UDP during the burst. They fetch 2.4 MB in 16 to 18 s at the median, but the last takes 121, 80 and 76 s (seeds 1 to 3; by UDP, 5.7 s on seed 1), so one misses its deadline.
On seed 1, 13 of their starts time out. The late station received about 20 kB/s, and kept replacing links, each with a new connection.
*A wrong guess:* the measured rates, which fall to those of one connection, are the cause. Without any measurement the last took 62 to 82 s, but live bodies took up to 9 times as long at the median, and seed 1 missed 219 deliveries.

Idle, in `idle-carrier-nat` at scale 0.2 with two added groups, a station without UDP uses 208 MB a month if it is metered (35 by UDP), and 494 MB if not (130).
A keep-alive of 32 bytes becomes 86 and an acknowledgement of 52, and TCP repeats both.

With 8 hubs and 8 metered stations, the idle use is 212 MB at 20% loss, 89 at 2% and 88 without loss (UDP: 32, 26, 26). So even without retransmissions it is twice the budget (R130).
Three wiped stations that fetch 600 orders of 2.5 MB miss the catch-up deadline on 3 of 4 runs, and all 12 starts time out; by UDP they take 4.7 s, and none does (R131, R132).
With 36 orders of 64 KiB no start times out, so the cause is probably the number of heads.

**The window of a tunnel.** The link took TCP's stalls for losses, and kept a window far above the tunnel's queue of 16 KiB. One listener wrote 390 kB in 8 s into a connection that carried about a third of that.
The rest was dropped, and the station's scheduler then avoided the source. Simulated, three wiped 4G stations on 8 listeners; ranges are the last station of 4 to 12 seeds:

| Rule | 3.8 MB at 20% loss | 3.8 MB at 2% | 35 MB without loss |
|---|---|---|---|
| None | over 120 s on all 10 seeds | 27–46 s | 43–47 s |
| Only a least timeout of 1.5 or 4 s | over 120 s on all 6 | | |
| Only a fixed window of 6, 12, 16 or 32 kB | 91 to over 120, 88–115, 69–119, over 120 s | | |
| 12 KiB and 1.5 s | 68–111 s | 18–21 s | 106–109 s |
| The same, for 30 s after a stall | 80 to over 120 s | 20–24 s | |
| **The same, until 128 KiB have passed without a stall** | 68–111 s | 21–27 s | 56–66 s |

Eight connections of Reno could carry about 96 kB/s at 20% loss, and get 45, since the scheduler leaves several idle (R131).
A start's wait of 20 s instead of 10 cut the timeouts of R132 from about 16 to 2 in 18 starts, but held live orders for up to 23 s, and was not kept. Each witness sends a list of 9.7 kB, and again for each replaced link.
R130 cannot be met by keep-alives alone: a checkpoint every 12 s costs 158 bytes with its TCP acknowledgement, which is 34 MB a month without loss.

Late small orders on NB-IoT need no tunnel (R133). In a fleet without `udp_blocked`, with 10 honest and 16 hostile hubs, they show on 0 of 8 seeds if 3 honest hubs lose power, 1 of 8 if 6 do, and 3 of 6 if 7 do.
These runs were not traced, so their cause may differ from that of seed 2 above.

The simulator dials no tunnel in a fleet without `udp_blocked`. In a real outage, a peer dials 8 times, and then once in 10 s, or in 2 minutes if it is metered. Each dial is at most 15 s of SYNs.

## Several connections for each tunnel

**Problem.** The harsh promise check, seed 502, had six orders late by 33 to 44 s at stations with one or two tunnels (R131). The figures above precede this change.

**Chosen.** A busy tunnel adds connections, 24 for all tunnels of a station. Each message reports how many have arrived on each connection, and a datagram takes the one with the fewest unreported.
The core sees a path that loses and reorders, which it already handles. The listener grants each added connection from half of its accept rates, so new tunnels keep the other half. An idle tunnel has one connection and no report.

Simulated on 4G at 20% loss with one listener, 5 seeds, in seconds. The prototype is 33834c89.

| Rule | Worst of 12 orders of 64 KiB | Catch-up of 2.9 MB |
|---|---|---|
| One connection | 37–43 | over 120 |
| 8, chosen at random | 18–33 | over 120 |
| 8, fewest unreported | 3–23 | 83–109 |
| **16, fewest unreported** | 1–6 | 41–63 |
| 16, weighted by the age of the oldest (three weights) | 1–10 | 49–68 |
| 16, changing only after a stall or three messages | 4–13 | 73–91 |
| 16, weighted, with a link window of 6 or 24 KiB | 5–13; 2–7 | 60–74; 47–68 |
| 16, weighted, dropping above 4 or 8 unreported | 1–8; 1–25 | 52–68; 49–72 |

Datagrams that fit one TCP segment gained nothing. 32 for a tunnel and 48 in all cut a catch-up of 5.4 MB from 84–112 to 58–61 s with one listener, but from 40–54 to 37–44 s with eight, for 10 to 25% more bytes. So one tunnel may take all 24.
Rejected by reasoning: the kernel's state of a connection, which ends at a proxy, and BBR, which an unprivileged daemon can seldom select.

**Two further causes** showed in 48 real starts on an empty disk with one listener, each with six new orders of 64 KiB:

- The first dial took over 19 s in 3 starts. Up to three dials now race while no tunnel is open.
- In about 10, catch-up ran at full rate while a new body waited. The scheduler assumed the rate of the access link, so its requests timed out and left credit that was not spare. A tunneled peer now pauses catch-up for its own live bodies.

With both, the worst order fell from 49 to 16 s, and the 90th percentile from 29 to 15 s; the host was less loaded in the second run. Alone, in 20 simulations, the pause took the worst from 28 to 19 s, and pausing only bodies to 21 s. The race was not measured alone.
*A mistake:* a racing dial left the budget for added connections at the rate of an outage. A simulated order took 31 s before that was found.

Addresses without a listener used up the dial budget of a metered station, which then did not reach a live witness for 175 s. Each contact of a tunneled peer now has its own. Before the first tunnel, the budget is still shared (R340).

### Before and after

Real: `BenchmarkLossyTunnel`, Reno, 20% loss in each direction, 80 ms. Three runs each of 32730106 and 65d44d98 on a busy machine, not alternated. The slowest order of each run, in seconds:

| | One listener | Three | One, by tinyproxy |
|---|---|---|---|
| 12 of 64 KiB to the station | 43–80 → 1.0–1.5 | 8–13 → 1.6–2.4 | 40–80 → 1.3–3.5 |
| 6 from it | 24–41 → 1.2–7.2 | 8–13 → 0.9–2.9 | 27–42 → 1.2–8.3 |
| 6 during a catch-up | 51–119 → 8–13 | 8–14 → 6–9 | 41–60 → 11–14 |
| That catch-up, 2.8 MB | 189–203 → 34–38 | 100–111 → 31–34 | 170–199 → 51–56 |
| 20 small orders to it | 0.2–1.2 → 1.3–1.6 | 0.1–0.2 → 0.1 | 0.6–1.0 → 1.1–3.2 |

Small orders find an idle tunnel, so they still depend on one connection; other runs of new builds had up to 5.2 s. Three more runs by tinyproxy took 55 to 77 s to catch up.

Simulated, 12 seeds, in seconds:

| Listeners | Worst of 12 orders of 64 KiB | Catch-up of 2.9 MB | Starts that time out (R132) |
|---|---|---|---|
| 1 | 36–43 → 3–26 | over 120 → 41–70 | 12 → 12 |
| 3 | 11–25 → 1–3 | 108 to over 120 → 27–36 | 12 → 6 |
| 8 | | 53–85 → 25–32 | 12 → 4 |

In 60 more seeds with one listener, the worst was 16 s. The two of 26 s stalled on the single connection, before the tunnel had added any.
Three listeners bring 8.8 MB in 78 to 84 s, and eight miss the deadline at 21 MB. One missed it at 6.3 MB on one seed of three. That remains as R131.

**Costs.** A burst at 20% loss takes 2.0 to 2.2 times its bytes instead of 1.4 with two or three listeners. Without loss, a lone order of 8 KiB costs a metered station 45 kB instead of 19.
Idle use was 186 MB a month before and 196 MB after, as means of 12 seeds with a standard deviation of 12 (R130). Stations can fill a small proxy (R320).

**The promise check.** Harsh seed 502 passed in all four runs of successive builds, with a worst live order of about 20 s, and so did seeds 503 and 505.
Seed 504 failed at a load average of 200, with three orders of 31 to 37 s at a station that uses UDP and had just left a full disk. That was not traced.

**`udp-blocked`, seed 2,** misses 2 deadlines at 32730106, and neither station opens a tunnel. A UHF station loses its hubs, hears of an order after 13 s and requests it 16 s later (R133). An order of 16 KiB is 13 ms late on NB-IoT.

## The targets of radio cells at 65d44d98

`radio-cells` misses nothing on seeds 3701 to 3703. One real run of `BenchmarkRadioCell`:

| | Target | 20 at 9.6 kbit/s | 50 at 60 kbit/s |
|---|---|---|---|
| Idle air time: one minute after the joins, then two | 10% | 8.5%, **10.6%** | 1.3%, 3.3% |
| A lone order, median | 5 s | 1.6 s | 0.5 s |
| A survey | 60 s | 11 s | 11 s |
| Each station has the order or is not current, after a base withholds; is killed | 60 s | 24; 24 s | 27; 21 s |
| Each has it from the other base | | 134; 152 s | 110; 131 s |

With both bases killed and no new order, each station had been seen not current after 20 and 146 s. The stations are polled in turn, and can be current through the witnesses, so the latter may be no wrong answer. It was not traced.
