# Y3: a metered peer passed on only 64 orders of a batch

- **Found by** an independent tester (a model) of the transport fixes.
- **Symptom.** Its wired neighbors had 64 of 100 orders after 155 s.
- **Cause.** Pending late offers and their exemption from the ration were lost when an order left `recentOrders`. The test also showed that a leaf dropped offers beyond its queue, and then waited for a periodic digest.
- **Fix.** Either overflow makes the leaf send one digest after the batch. It serves the silent relays in full for a minute (`handleEviction`, `handleDroppedOffer`).
- **Tests.** `TestLeafReconcilesWithASilentRelayAfterEvictingLiveOrders` for the eviction, and `TestMeteredPeerPassesOnALargeBatch` for the dropped offers. Both fail without the fix.
  The first is a unit test, since no fleet in virtual time that was tried needed `handleEviction` once the other fixes were in.
- **Cost.** The leaf's uplink still bounds a batch. At 200 kbit/s with four relays, 100 orders of 2,000 bytes reached a relay 31 to 32 s after their publication, and 300 after 89 to 113 s (simulated).
