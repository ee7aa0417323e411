# A6: after a short outage, an order overtook a revocation

**Found by.** An independent tester (a model) of the core.

**Symptom.** A site was cut off for 8 s. Its stations then passed a new order on to a device that had been revoked meanwhile.

**Cause.** The links survived, so no handshake stated the head. Messages are unordered, and the order could arrive before the retransmitted head. Loss alone allows the same.

**Fix.** A head with revocations is a barrier on its link: nothing but control messages leaves until it is acknowledged. The receiver then waits for the revocation as before.

**Alternative.** Refusing to queue order data meanwhile, as for a missing page, would lose offers that nothing repeats soon.

**Test.** `TestShortOutageGivesARevokedDeviceNoOrder`, which fails without the fix.

**Cost.** Once a generation has a revocation, each further amendment delays the orders in flight by a round trip at each hop, or by its retransmissions.
