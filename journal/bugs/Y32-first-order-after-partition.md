# Y32: the first order after a partition can stall at a slow gateway

**Found by.** An independent tester (a model) of the link and transfer fixes, on real processes. It is a remaining case of [Y25](Y25-site-behind-slow-gateway.md), and f9d45ab has it too.

**Symptom.** Six wired stations got 30 orders, and were then cut off except for an NB-IoT gateway that does not pin them. The next order was missing after 70 s, and they reported `not_current`.
That showed in 2 of 3 runs, and in 1 of 9 without earlier orders.

**Cause.** A slow leaf offered an order only to relays that had subscribed, once any unsubscribed relay had offered it. A relay subscribed only after a first delivery, or with fewer than two offering relays.
The stations offered orders to each other, so each end waited for the other. N5, T5, K49 and Y25 had each added an exception to that rule.

**Fix.** The rule is gone (`mayUploadTo`). Every leaf offers each live order to every relay that has not offered it, and serves that offer. A subscription only makes that faster. These gaps in this principle were closed with it:

- The wait was about 10 s on NB-IoT and UHF, which left too little time for a lost packet. It is now 2 s from the envelope, plus the period of the relays' offers during a burst.
- A relay that subscribed during the wait got neither a push nor an offer. The leaf now records per order whom it has told.
- A gateway whose neighbors are all in the site had no way out, and a relay could give up an order for good: see [Y35](Y35-site-orders-stay-at-gateway.md).

**Test.** `TestFirstOrderAfterAPartitionCrossesASlowGateway` failed in 5 of its 6 cases without the fix. Its peers ignore checkpoints, since a real site reaches no witness.

**Cost.** A slow leaf offers orders to relays whose offers were lost, and to droppers. In `slow-burst` at scale 0.15, NB-IoT and UHF peers sent 11 to 18% more bytes and received up to 2% more (simulated, 4 seeds).
They missed 17 deadlines of large orders, against 14.
Silent insiders drew one packet and its acknowledgement for each order, so a slow leaf now sends a relay all waiting offers together. In a smaller form of `insiders` with 60 UHF peers and 4 seeds,
those received 2 to 4% more than before the fix without that, and up to 2% more with it. They missed 10 and 4 deadlines, against 4 (`TestSlowLeafSendsASilentRelayItsLateOffersTogether`).
A leech's request for a late offer made a UHF leaf forward a survey in `TestSurveyNamesExactlyTheCutOffStations`, so a slow leaf takes that as no evidence.
A hostile relay can now fetch a live order from a slow leaf without subscribing. It could always subscribe.

**Review of the changed tests,** by an independent reviewer (a model). The new test keeps the deadline and has six cases instead of one, but lost the gateway that pins three relays.
That case passes, and is restored as `TestFirstOrderAfterAPartitionCrossesAGatewayThatPinsItsRelays`.
