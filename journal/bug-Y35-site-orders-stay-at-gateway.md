# Y35: orders published in a site stay at its slow gateway

**Found by.** An independent tester (a model) of the link and transfer fixes, on real processes. It is the outbound direction of [Y25](bug-Y25-site-behind-slow-gateway.md), and f9d45ab has it too.

**Symptom.** A station published 5 to 70 small orders, 50 a minute. The NB-IoT gateway had each within 10 s, and the wired fleet was late in 6 of 6 runs. Of 70 orders, 67 were missing 70 s after the last.
At 242c3a4, 1 of 70 was missing in a single run, so the fix of Y25 may have made it worse.

**Probable cause,** by reading. The wired relays offer orders to each other, so none subscribes to the gateway. A slow leaf offers and serves little to a relay that has not subscribed.

**Test.** `TestBurstFromASiteCrossesASlowGateway` is the expected failure. Its relays ignore checkpoints, so it does not show the whole case.
It shows on 3 of its 6 seeds, and on 4 with the fix of Y25 reverted. With checkpoints, those seeds had every order 30 s after the last.
So they had when the gateway pinned the relays; that was not run on real processes.

## Why it stays open

No fix has been attempted, and nothing shows that none exists. It was found too late for an independent test of a fix.
