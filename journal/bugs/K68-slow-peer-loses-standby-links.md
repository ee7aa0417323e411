# K68: a slow peer gave up several standby links at once

- **Found by** `TestFirstVisitBecomesAStandbyLinkWithoutAHandshake`, which failed on other seeds, and on seed 3 after an unrelated change.
- **Symptom.** None of the first visits to the witnesses became a standby link.
- **Cause.** A peer without neighbors dialed two of its witnesses as neighbors at once. Each handshake replaced the visit, and each witness then refused the link as full.
- **Fix.** A slow peer risks one such visit at a time, and none once it has a neighbor. With only the first rule, it still lost all of them, one after another, on 3 of 24 seeds; now on none.
- **Test.** That test.
- **Second bug, fixed.** With a silent feeder, a slow station's proof reached the age of 28 s on 3 of 120 seeds. It had sent its last query on a new link that a full witness was refusing, because its standby
  witnesses had once missed a query. A link that has not been heard since its handshake no longer ranks first. None of 120 seeds fails now; `TestSlowStationStaysCurrentWithASilentFeederOnFurtherSeeds` has the three.

## Why it stays open

Failed attempt: `TestOverstatedDownlinkOnFurtherSeeds` fails on 11 of 200 seeds (simulated), with a body up to a few seconds over 1.5 times its transmit time, or too many pushers.
The downlink is full throughout, and its estimate stays at twice the rate. The full queue drops the station's trains, and its six neighbors have measured their own uplinks only against it,
so they refuse trains or claim too low a rate for one to refute anything. Both changes were reverted.

| Change | Failed seeds |
|---|---|
| A train that a busy downlink has dropped is repeated once the link is idle | 10 |
| Such a train refutes the rate if loss is heavy | 13 |
