# M3: a backdated order of removed keys escaped the hold

**Found by.** An independent tester (a model) of the trust fixes.

**Symptom.** A misled station ran it after it had got the rotation.

**Cause.** Orders from before the window of their seal were exempt, although the forger chooses the issue time.

**Fix.** Before it saves a rotation, a peer saves the IDs of such orders that arrived after the rotation's time, and holds them. Comparing the delivery time alone was rejected: a fast clock would hold genuine orders, so the witnesses' clocks must have passed it.

**Test.** `TestBackdatedOrderThatArrivedAfterARotationIsHeld`.

**Cost and limits.** See [I8](I8-backdated-order-without-clocks.md), which removed the need for an agreed time and extended the check to `audit verify`.
