# Y41: a burst through a UHF gateway can be late

**Found by** the developer (a model) of the fix of Y35, in simulations and on real processes.

**Symptom.** A site's only path is a gateway with 9.6 kbit/s and 20% loss, and small orders come at 50 a minute. On real processes, 1 of 4 runs of three bursts had an order at 32.8 s.
With 11 neighbors, 2 of 24 simulated outbound bursts overloaded the link, and had an order at 88 and 139 s.
Since late offers share a packet (Y32), none of those 24 is late, but with 16 neighbors the first seed has an order at 118 s. On NB-IoT, orders of 4 KiB every 10 s took up to 34 s before the change below.

**Cause.** Both directions of the link are nearly full. The gateway's one pusher may be on the side that lacks the orders, so it requests each, while all neighbors' offers share its downlink.
Several relays of the other side subscribe and request the same order, because none knows of the others, and the gateway cannot tell which of them reach each other.

**Fix, in part.** After a change of direction, the relays of the new source side stayed subscribed for 64 orders, and got their own orders back. That is now 8. A slow leaf pushes a relay one copy,
and is no spare source for a relay that has another. On real processes, the third of three alternating bursts took 13 to 25 s in 6 runs, against 22 to 51 s in 6 runs before.
In it, an NB-IoT gateway sent 124 to 140 kB instead of 170 to 218. `TestSiteEndsItsSubscriptionsWhenOrdersFlowOutward` fails without that.

**Test.** `TestBurstThroughAUHFGatewayWithManyNeighborsMeetsTheDeadline` is the expected failure.

**Review of the changed tests,** by an independent reviewer (a model). The expected failure shows the bug, but its change from 11 to 16 neighbors left the first case untested. That case is not fixed: of 72 seeds, 1 has an order at 38.9 s.
It is restored as `TestBurstThroughAUHFGatewayWithElevenNeighborsMeetsTheDeadline`, which allows the failure.

## Why it stays open

Failed attempt: each change below was built and simulated on 24 seeds of that case, without checkpoints. None is outside the spread there. Only those above were kept, for their gain on real processes, and the shared packets for Y32.

| change | bursts with an order over 30 s |
|---|---|
| none | 6 |
| late offers to one relay share a packet; subscribers take turns for a body | 5 |
| the same, and one copy for each subscriber | 11 |
| the same, evidence of 8 orders instead of 64, and no spare subscription | 9 |
| offers batched at the period of the gateway's uplink, or half of it | 7; 9 |
| one copy of each push and response | 4 |
| both of those | 7 |

Answering a second relay once the response to the first has been queued for 5 s shortened the two overloads to 69 and 99 s, and prevented neither.
