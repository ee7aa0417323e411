# The last peer of a 64 KiB order

Figures are simulated unless they say otherwise. *Tail* is `compare-burst` with 25 wired, 175 4G and 50 radio peers, 24 orders and 30 s of warm-up.
Its figures are the radios' p50 and p99 in ms, as means of 2 to 6 seeds. Variants without an effect differed by 2 and 10 ms. The last peer varies by 150 ms between seeds.

## Problem

Bursts were [slower than at 1d30abd](fast-link-regression.md), and the last peer is always a radio. Its envelope arrives after 0.08 s, a request takes 0.13 s,
64 pieces take 0.56 s of its 1 Mbit/s, and syncs 0.01 s. That is 0.78 s, against a simulated median of 0.91 s. Traces showed an idle downlink, for four reasons.

## What each change gains

| cause | change | before | after |
|---|---|---|---|
| When a source completed its body, its open requests reserved the downlink a second time. | Only overdue requests reserve it again. | 911 / 1,071 (500 peers) | 827 / 952 |
| The margin shrank with the missing pieces, so one lost request near the end cost a round. A tenth of the transfers lose all three copies of some request. | The margin includes one whole request. | 821 / 970 | 817 / 929 |
| The downlink is idle during the first round trip. | Each pusher sends its first 4 pieces with proofs, unasked. Radios receive 1.44 bytes for each delivered instead of 1.36. | 820 / 922 | 755 / 844 |
| One reliable message in twenty times out three times by chance. A request then waited up to 0.6 s behind probes. | It passes if the source has been heard since. | 755 / 848 | 755 / 830 |

The last row is the version that lets all control messages pass. It changed the course of every lossy test, and seven with fixed seeds failed; they were not analysed.
The kept version passes only requests, and was measured only together with the push: 756 / 846 against 820 / 923 on four fresh seeds. So its own gain is not established beyond the traces.

Two further changes lower the load. A source's cost now includes the wait at its uplink, and the discount for sources that are still receiving is deleted.
Together they took hubs from 3.09 to 2.81 bytes for each delivered, and the packets that a 4G peer sends from 210 to 196 for each order. The 4G peers' p99 rose from 643 to 659 ms.
The cache kept every payload of a burst up to its 3 MB; it now drops those unused for 10 s.

## Results

| last peer of the worst order, s | 5fb7f24 | fdd2d76 |
|---|---|---|
| `compare-burst`, 30 s of warm-up, seeds 3, 31, 32 | 1.28, 1.19, 1.24 | 0.97, 1.02, 0.92 |
| `compare-large`, the same, seeds 2 and 31 to 35 | 1.05 to 1.18 | 1.06, then 0.83 to 0.89 |

In each burst, one or two of the 2,500 transfers to radios exceed 0.9 s. On seed 2, one radio's requests waited 0.35 s behind its own uplink train of 49 kB.
Another got no envelope push, and so dropped its pushed pieces. On 150 real processes and a busy machine, the last peer took 0.93 to 1.09 s at 5fb0cab, and 1.08 to 1.31 s at 1d30abd.

`slow-burst --scale 0.06` missed 5 deadlines in 9 seeds before the first two changes and 5 after, and none in 3 seeds before or after the push.
In `hostile-hubs --scale 0.08` nothing was missed, and the percentiles stayed within their spread.

## Not kept

| attempt | result |
|---|---|
| A queue target of 200 ms, or a larger window and gain | p99 rose from 912 to 1,065 and 982 (150 peers). |
| Requests of 5 or 7 pieces | No gain for radios, and up to 27% more packets. |
| One request for each source until the other pushes have arrived | p99 fell by 15 ms, which does not justify a rule. |
| Presuming that subscribed hubs hold the envelope | p99 fell by 30 to 40 ms, but hubs and 4G peers received up to 13% more. |
| Pushing pieces from outside the pusher's own range, to avoid duplicates | They come later: 768 / 876. |
| Acknowledging pieces after a round trip instead of a quarter (68a5f5b) | A 4G peer sends 11% fewer packets at the same latency, which is about 2% of its CPU time. Three tests with fixed seeds failed. |

One of those tests passes by chance. In `TestPublishedOrderSpreadsAfterItsPublisherHasRestarted`, 32 KiB take 30 s, or 84 to 114 s if the relay that discards them gets the publisher's first turn.

## Open: bytes on 4G

In `basin-flood --scale 0.05` (seed 11), tablets receive 3.1 bytes for each delivered, other peers behind NAT 3.6, and public routers 8.0. The target is 2.5.
For a tablet, the envelope pushes are 1.2, pieces 1.5, and short packets 0.3. Routers also receive the requests and acknowledgements of their clients.

Four copies of each envelope instead of eight take tablets from 3.06 to 2.57 and the others from 3.45 to 2.95 (scale 0.01, two seeds).
But the last peer of `compare-small` then takes 0.23 to 0.35 s instead of 0.12 s. The two targets conflict, and latency was chosen. A third of the spare margin for short bodies saves only 0.1.

With a quarter of the wired peers, nothing is missed on that seed. Small orders reach 4G within 0.9 s, and bodies within 1.8 s, but 4.7 s for tablets.
Behind symmetric NAT they reach only public peers. In a trace of a smaller fleet, each hub had 344 neighbors and sent each about 7 pieces a second, which is its whole uplink.

## Open: CPU and memory

A real 4G peer at 5fb7f24 sent 220 packets and made 300 context switches for each order of a burst. `perf` gave the Go scheduler and its monitor thread 24%,
sending 19%, handling received packets 20% (decoding 4%), and the disk writer 6%. Halving the total needs far fewer packets and wake-ups, not faster code.

Without large orders, the resident set is 2.3 MiB above that of 1d30abd. Pages of the larger executable were 2.1 MiB of the difference in a burst.
