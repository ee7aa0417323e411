# Y4: a short outage of a metered peer stranded an order from the relay behind it

- **Found by** an independent tester (a model) of the transport fixes.
- **Symptom.** The fleet got the order 48 s to over 200 s after an outage of 8 s.
- **Cause.** `sendLateOffers` skipped unresponsive links and never tried again.
- **Fix.** It queues the offer on those links too, and the link retransmits it.
- **Test.** `TestMeteredPeerPassesOnOrdersAfterAShortOutage`, which fails without the fix. After outages of 4 to 200 s, a relay had the orders within 3 s of the first packet that the leaf received (18 simulated runs).
- **Cost.** Offers are retransmitted on a dead link until it closes.
