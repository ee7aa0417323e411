# Y41: a burst through a UHF gateway is up to 15 s late

**Found by** the developer (a model) of the fix of Y35, in simulations and on real processes.

**Symptom.** A site's only path is a gateway with 9.6 kbit/s and 20% loss, and small orders come at 50 a minute. On real processes, 2 of 70 inbound orders took up to 30.4 s, and up to 37 s in an earlier build.
With 11 neighbors, 5 of 24 simulated outbound bursts had an order at 32 to 44 s. The tail of orders with a body of 4 KiB is also above 30 s on NB-IoT.

**Cause.** Both directions of the link are nearly full. The gateway's one pusher may be on the side that lacks the orders, so it requests each, while all neighbors' offers share its downlink.
Several relays of the other side subscribe and request the same order, because none knows of the others, and the gateway cannot tell which of them reach each other.

**Test.** `TestBurstThroughAUHFGatewayWithManyNeighborsMeetsTheDeadline` is the expected failure.

## Why it stays open

Failed attempt: each change below was built and simulated on 24 seeds of that case, without checkpoints. None is outside the spread, so none was kept.

| change | bursts with an order over 30 s |
|---|---|
| none | 6 |
| late offers to one relay share a packet; subscribers take turns for a body | 5 |
| the same, and one copy for each subscriber | 11 |
| the same, evidence of 8 orders instead of 64, and no spare subscription | 9 |
| offers batched at the period of the gateway's uplink, or half of it | 7; 9 |
| one copy of each push and response | 4 |
| both of those | 7 |
