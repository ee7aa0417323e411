# B3601: a body for a site device delays a radio station's own small order (open)

**Found by** an independent tester (a model), on real daemons.

**Symptom.** The station ran its order after 64 s, behind 48 kB of the same subject for a valve on its LAN.

**Cause.** A station stores no order while it has only the header of a successor for its site, since it could not name that successor to its neighbors.

**Fix.** None was tried. Only the relaying needs to wait, but a hold in memory would end at a restart, and the valve could then run the superseded order.

**Test.** `TestBodyForTheSiteDoesNotDelayAnOwnOrderOfAStation` is an expected failure.
