# Y25: a site behind a slow gateway stopped getting orders

- **Found by** an independent tester (a model), testing the fixes of the transport on real processes.
- **Symptom.** Six stations reach each other, and the fleet only through a peer on UHF or NB-IoT that does not pin them. After a partition, the third order was missing at all six after 90 s.
- **Cause.** The stations passed the gateway's orders to each other. Each then counted two relays that bring orders, and `choosePushers` ended its subscription.
  A slow leaf offers nothing to a relay that has not subscribed.
- **Fix.** A relay subscribes to a leaf that has been its first source of one of the last 64 orders (8 since Y41). So the station through which the latest order entered the site stays subscribed.
  Without a subscription, only a requested order that is at least 2 s old counts, so that a leaf's own publications seldom cause one.
- **Test.** `TestLinkedStationsBehindASlowPeerGetEveryOrder`; 4 of its 8 cases fail without the fix.
- **Cost.** After a partition heals, such a leaf may push up to 64 more envelopes to each of those relays.
- **Limit,** by reading. 64 orders in a row from inside the site erase the evidence. The next order from outside then waits for a late offer (Y32).
  In 32 simulated runs with 64 to 80 such orders on NB-IoT and UHF, it always met the deadline of 30 s. On NB-IoT it took 3 to 10 s after 80 orders, and under 3 s after 40.
  `TestSiteBehindASlowPeerGetsAnOrderAfterManyOfItsOwn` checks the deadline. The case was not run on real processes.
- **Failed attempt.** Ending the subscription after two later orders that the leaf had offered. The gateway also offers the site's own orders back, and the next order from outside took 164 s.
