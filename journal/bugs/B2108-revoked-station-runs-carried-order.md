# A revoked station ran a carried order

**Found** by an independent tester (a model), on real processes of 29166018. `courier pack --device` packed for it, and its daemon stored the order.

**Cause.** Only links checked the device's own standing.

**Fix.** `pack` refuses such a device, and a peer that knows of its exclusion accepts no published order. A bundle brings its revocations before its orders.

**Test.** `courier_revoked.txtar`.
