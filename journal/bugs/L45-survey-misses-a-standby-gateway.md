# L45: no survey reached a slow gateway whose neighbors were all in its site

**Found by** an independent tester (a model) of the link, gateway and start changes, on real processes.

**Symptom.** The only relays outside a site were its three witnesses, and an NB-IoT gateway was its only path. All had the order, but `coverage` called the gateway and its three stations `unconfirmed` in 3 of 4 runs.

**Cause.** Since the fix of [K68](K68-slow-peer-loses-standby-links.md), a slow peer that has any neighbor keeps its witnesses as standby links. Orders cross those, but surveys used only neighbor links.

**Fix.** Surveys also use a link between a slow peer and its witness, at both ends. Such a link does not count in a leaf's decision to forward, and is the last choice for the copies of its receipt.
The choice of neighbors is unchanged, so this also covers a gateway that loses its outside neighbors in a partition.

**Test.** `TestSurveyReachesASiteThroughAStandbyLink`, which fails without the fix. On real processes, all 7 peers were confirmed in 4 of 4 runs, within 21 to 38 s. In two of them the gateway had no neighbor outside.

**Cost.** Its witnesses poll a pending slow leaf too. An earlier release at either end ignores surveys on that link. The load on a witness with thousands of standby links was not measured.
