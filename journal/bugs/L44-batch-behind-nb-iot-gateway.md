# L44: a batch of 50 small orders is late behind an NB-IoT gateway (open)

**Found by** an independent tester (a model) of the link, gateway and start changes, on real processes.

**Symptom.** 50 orders of 200 bytes were published at once, with 20% loss. The gateway had all after 20 to 22 s, and the six stations behind it after 37.6 to 44.8 s, in 3 of 3 runs. One order in 1.2 s took 14.7 s.

**Cause** (simulated). The gateway's uplink of 2.5 kB/s is full for most of the batch. For 50 orders it queues about 165 envelopes, since several stations request the same order, often in two copies, and an offer of each order to each station.
Also, an attempt takes about 6 s on each of its two hops, and the last of 50 orders needs several: the gateway itself has all only after 14 to 61 s. It is listed with [Y41](Y41-burst-through-uhf-gateway-is-late.md).

**Test.** `TestBatchThroughAnNBIoTGatewayMeetsTheDeadline`, an expected failure. Its simulated batch takes 71 s.

## Why it stays open

Failed attempt: each change was built and simulated on 16 seeds of that test. The first two apply to a slow leaf during a burst.

| change | median | seeds over 30 s | the gateway's bytes, median |
|---|---|---|---|
| none | 51 s | 16 | 94 kB |
| A: one copy of each response | 45 s | 16 | 82 kB |
| B: no response to a second relay within one attempt | 46 s | 16 | 80 kB |
| A and B | 42 s | 14 | 59 kB |
| A and B, only while the uplink has a backlog | 40 s | 13 | 66 kB |
| A and B, and offers batched at the period of the gateway's uplink | 43 s | 15 | 63 kB |
| A and B, and two copies after a failed request | 42 s | 14 | 60 kB |
| twice the allowance for offers | 51 s | 16 | 94 kB |

None was kept. The batch stays late, and B delays a relay that cannot reach the first one. Fewer copies free the uplink, but leave the attempts that the last orders need.
