# Y1: three relays behind a metered peer could not catch up

- **Found by** an independent tester (a model) of the transport fixes.
- **Symptom.** They had none of 20 missed orders after 150 s. On a LAN that was a regression from N10, which made the stations relays.
- **Cause.** The leaf served only subscribers in full, and a relay did not subscribe to a leaf once two relays had offered orders, even relays behind that leaf.
- **Fix.** A relay with missing orders subscribes to a leaf that is ahead while no relay is (`findCatchUpLeaf`). A leaf never rations a link inside its LAN.
- **Test.** `TestRegionCatchesUpThroughAMeteredPeer`, with and without a pin, which fails without the fix.
- **Cost.** The leaf uploads the missed orders.

## A relay that falsely claims to be ahead

- **Symptom.** One neighbor that overstated its digests and served nothing kept the region from catching up within 2 minutes (simulated).
- **Cause.** Any relay that was ahead prevented the subscription.
- **Fix.** Only one that answers requests does.
- **Test.** `TestRelayThatClaimsToBeAheadPreventsNoCatchUpThroughAMeteredPeer`, which fails without the fix. It first passed, because the hostile relay's digests came too seldom.
