# Who pushes an envelope

## Problem

The tree delivered a 256-byte order to the last of 500 peers in 0.82 s. The floor is 0.075 s, and one retransmission to a radio costs 0.15 s.
So in 5,000 pairs no peer may need one, which takes six or more independent copies at 20% loss. The byte budget is about 13 packets for each peer.

## Choice

Each receiver subscribes to a few neighbors, and asks each for one or two copies. The count follows from its downlink and the measured loss.

Simulated, `compare-small` on seeds 1 and 7, at commit `abef373`. Bytes are sent by each peer in the whole run.

| pushes to a 4G or radio peer | last peer | bytes |
|---|---|---|
| 1 neighbor, 1 copy | 0.53, 0.50 s | 36 kB |
| 4 neighbors, 1 copy | 0.29, 0.31 s | 53 kB |
| 4 neighbors, 2 copies | 0.13, 0.14 s | 71 kB |
| the same, sent first to hubs and slow downlinks | 0.11, 0.13 s | 71 kB |

Two copies from each of four hubs beat one copy from eight neighbors by construction: the fifth-best neighbor is a 4G peer, a whole hop later.

The last row was found by accident. An experiment put envelopes in the bodies' queue, to measure what their own priority gains
(`compare-mixed`, last 4G peer of a small order: 0.63 s without it, 0.13 s with it). `compare-small` got faster, because that queue is weighted.

## Ranking neighbors

Ranking by who delivered first was rejected on paper: the publisher changes with every order, so the signal is noise. The rank is static
(round trip and uplink), divided by how often the neighbor offered recent orders. A subscribed neighbor must push to count.

A review found that the first version counted any held order, so a dropper could keep its subscription by replaying old ones.
Now only the first offer of one of the last 32 live orders counts.
