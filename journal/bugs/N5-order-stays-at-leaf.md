# N5: a metered peer did not pass on an order from the relay behind it

- **Found by** an independent tester (a model) of the network core.
- **Symptom.** The fleet got the order 29 to 147 s after the metered peer.
- **Cause.** A leaf assumed that all relays get an order which one relay has.
- **Fix.** It checks that assumption. After at least 2 s, it offers the order to each relay that has not offered it (`transfer/dependents.go`). A slow leaf does so only for pinned
  relays, or if the order came only from relays that depend on it.
- **Test.** `TestMeteredPeerPassesOnTheOrdersOfARelayBehindIt`, which fails without the fix.
- **Cost.** One offer for each order and silent relay.
