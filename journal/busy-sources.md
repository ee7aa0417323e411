# Fetching from busy sources

Figures are simulated at 20% loss unless they say otherwise, in ms as p50 / p99, and are means over seeds. *Burst* is `compare-burst` with 10 orders and 30 s of warm-up.
*Flood* is `basin-flood` at scale 0.016 without history, NB-IoT, UHF and the power cut, with three orders of 64 KiB. *Hubs* is 3 hubs and 327 leaves, without loss.

## Problem

[The timeline](where-the-time-goes.md) showed 4G downlinks 82% idle during a body, and put the limit at 0.3 s. That limit counts only the 4G peers' copies, and every uplink.
A trace of the hubs showed their uplinks **full for the first 1.5 s**: weak 4G, LTE-M and hostile peers fetch at the same time, and peers behind symmetric NAT reach only public ones.
So the time of 4G is the fleet's demand divided by the public uplinks, and only waste and idle sources can shorten it. Traces of single transfers showed these:

| cause | change |
|---|---|
| A client asked its first source, often the publisher, for the whole body. It then asked nobody else until the timeout, or for 1 s if that had filled its limit of bytes in flight. | A window for each source: 20 pieces, growing with prompt ones, and 10 after a timeout. Hubs and slow peers have none. |
| A source that sent 8 pieces a second was asked for 100 after each timeout of 40 ms. | A request stays open for half of the time that its body has taken, up to 1 s. |
| Each piece of an overloaded hub caused an acknowledgement. | Only every fourth asks for one, and the hub handles its packets in batches. |
| Four lost packets meant a black hole, 19 times for each body. The clients of such a link fetched their next bodies in compact shards, and discarded pushed pieces. | Eight, unless an end is slow. |
| A request crossed the pushed pieces, which its source then sent again. | The source leaves them out. |
| A radio with a few radio neighbors, and a tablet that nobody fetches from, paid 12% for proofs. | They ask for none. |
| A source kept a request longer than its client, and so was not told to stop. The publisher served complete hubs for 0.2 s. | The client remembers the lifetime. |

## Results

Seeds 11 to 13, which tuning did not use. "Before" is f610c3e0, and "after" 50d1a2a8.

| | before | after |
|---|---|---|
| burst, 4G | 507 / 693 | 495 / 646 |
| burst, radios | 770 / 924 | 757 / 838 |
| burst, the last radio of each seed | 983, 1,015, 1,070 | 868, 921, 937 |
| flood, 4G behind NAT | 1,140 / 1,462 | 982 / 1,315 |
| flood, tablets | 1,401 / 1,785 | 1,276 / 1,664 |
| flood, LTE-M | 2,865 / 3,489 | 2,849 / 3,582 |
| hubs: kB that a hub receives for each order | 1,226 | 471 |
| hubs, leaves | 3,036 / 3,297 | 2,992 / **3,575** |
| `basin-flood --scale 0.05`, 64 KiB, seeds 2 and 4: the last 4G peer; LTE-M | 1,970, 1,850; 4,270, 3,930 | 1,850, 1,860; 3,750, 4,050 |

Each row below takes one change out of a prototype of all (5445105d, which also has the attempts below and the fleets), on the same seeds.

| without | burst, 4G | burst, radios | flood, 4G behind NAT | flood, tablets |
|---|---|---|---|---|
| nothing | 497 / 647 | 759 / 836 | 985 / 1,298 | 1,292 / 1,678 |
| the window | 501 / 688 | 757 / 847 | 1,107 / 1,480 | 1,392 / 1,772 |
| eight losses for a black hole | 497 / 650 | 761 / 896 | | |
| leaving out pushed pieces | 498 / 648 | 769 / 842 | | |
| the stop | 497 / 646 | 757 / 840 | | |
| no proofs for tablets | | | 986 / 1,299 | 1,290 / 1,708, and 8% more bytes |

The stop gains no time, and stays as a correction. The radios' rule for proofs matters on one seed in four, where it saves one radio 70 ms for each body.
On other seeds of *hubs*, the window, the longer requests and the fewer acknowledgements took 7, 9 and 15% off a leaf's packets alone, and 42% together.

**Costs.** In the burst, 4G peers send 12% more and hubs 2% less. The last leaves of three overloaded hubs are 8% later, since a request that has lost its end stays open longer. No idle traffic changes.
In `slow-burst --scale 0.1` (three seeds), nothing was missed and the bytes were equal. But the last small order on UHF went from 16 to 19 s to 21 to 25 s, and on NB-IoT from 12 to 14 s to 13 to 16 s, while at 16 kbit/s it fell by 2 to 3 s.
The cause was not found: without the stop on slow links, four seeds were no better. With the later queue forecast, UHF takes 14 to 17 s on those seeds, and NB-IoT 13 to 18 s.

**Real processes.** [The comparison](../docs/comparison.md) has 500 of them: the burst is faster, and single orders are not. A hub with about 320 leaves, in three alternating runs on a loaded machine, as the mean of two hubs:

| CPU time, ms | target | before | after |
|---|---|---|---|
| small order | 8 | 22, 21, 21 | 19, 25, 20 |
| 64 KiB | 150 | 470, 529, 505 | 309, 258, 306 |

## Small orders: no gain

`send_queue`, 21% of a small order's time on 4G, is neither pacing nor a gap before a copy. It is **the hub's uplink**: about 300 envelopes and offers take 75 ms at 20 Mbit/s,
and the fair queue sends both copies to hubs and slower links before the first to 4G. In `compare-small` a hub has a quarter of those neighbors, and the last peer is a radio, which already goes early.

| attempt | `compare-small`, radios | flood, 4G | flood, weak 4G |
|---|---|---|---|
| unchanged | 96 / 111 | 103 / 158 | 193 / 245 |
| a second copy has a fifth of the weight | 97 / 112 | 98 / 147 | 194 / 258 |
| a twentieth | 96 / 112 | | |
| a fifth, and radios have three times the weight | 94 / 109, but 4G 2 more | | |
| a fifth, and six pushers instead of four | 96 / 111 | | |

None was kept: they move a few milliseconds between classes. The worst radio needs two wired hops (21 ms with the verification), 55 ms of path, about 15 of jitter, 5 of transmission and a sync.
That is 0.10 s without any queue or host. Less needs the publisher linked to every hub, or more hubs for each radio, which the hubs of a large fleet have no slots for.

## Not kept

| attempt | result |
|---|---|
| 6 or 7 pushed pieces from each pusher instead of 4 | The radios' p50 rose by 10 to 20: pushers get the same first pieces, so duplicates went from 3.9 to 5.2. |
| A margin of 20 pieces for radios, or one of their largest source | No gain in p99, and 10% more bytes for the first. |
| A margin of 3 pieces instead of 10 | Flood: 3% fewer bytes and a later end. |
| Two copies of a request instead of three | 10% fewer packets, and a later tail. |
| Requests of 6 or 16 pieces | Flood: 4G was up to 90 later with 6, and no sooner with 16. |
| Tablets behave as leaves altogether | They ask incomplete sources again and again: 32 late pieces instead of 17. |
| The window for hubs too | Their p50 rose from 203 to 241, and the radios' from 760 to 779. |
| Every fourth acknowledgement at any load | 11% fewer packets in the burst, at the same latency. Too little for a change to loss detection on all links. |

**The longer requests first made real hubs slower,** 4.0 s instead of 3.4. A leaf that had named every shard to incomplete neighbors fell back to those that a busy hub still owed.
The first simulated fleet had no such neighbors. Those shards now count as due.

## What stands in the way

- **A radio's floor is 0.70 s, not 0.58:** the first piece cannot arrive before 0.115 s, and 64 pieces with their headers take 0.56 s. Duplicates of pushed pieces, offers and syncs are the rest of its median.
  The last radio has lost a whole request that it still counts on, and needs one more round.
- **4G in a flood** needs more public uplink, or links from peers behind symmetric NAT to relays behind other NAT, which the overlay cannot open. A fifth of the pieces still arrive after the body is complete.
- **LTE-M's 9.4 s** was one peer of 14,400 whose neighbors were all hostile or down, and did not occur in the reduced fleets. Nothing here addresses it.
- **A hub's CPU time** is now mostly its packets: `sendmmsg` alone is about 115 ms for 64 KiB and 4.5 ms for a small order on loopback. The profile has no other large item.
- Three witnesses that start in a crowd can end up with only standby links to each other. One then gets a body from its leaves, 3 s late, with or without these changes.
