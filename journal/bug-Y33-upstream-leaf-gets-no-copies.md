# Y33: a 4G site without packet loss does not subscribe to its slow gateway

**Found by.** An independent tester (a model) of the link and transfer fixes, on real processes. It is a remaining case of [Y25](bug-Y25-site-behind-slow-gateway.md), and f9d45ab has it too.

**Symptom.** In the site of Y25 with 4G stations and no loss, the fourth or fifth order was missing after 70 s. With wired stations, all ten met the deadline.

**Cause,** by reading. `choosePushers` appends the upstream leaf after the relays, and `updateSubscriptions` divides the planned copies in that order.
A 4G station without loss plans 4 copies for 4 relays, so the leaf gets 0, which is no subscription.

**Test.** `TestSiteWithoutPacketLossSubscribesToItsSlowGateway` is the expected failure, with wired stations as its control. On 8 seeds, the tenth or eleventh order was late, and later ones took up to 4 minutes.

## Why it stays open

No fix has been attempted, and nothing shows that none exists. It was found too late for an independent test of a fix.

An untried idea: give an upstream leaf at least one copy. That could make [Y34](bug-Y34-publishing-leaf-keeps-uploading.md) more frequent.

With the stations pinned at the gateway, 20 orders met the deadline in one simulated run.
