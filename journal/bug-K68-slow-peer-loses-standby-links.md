# K68: a slow peer gave up several standby links at once

- **Found by** `TestFirstVisitBecomesAStandbyLinkWithoutAHandshake`, which failed on other seeds, and on seed 3 after an unrelated change.
- **Symptom.** None of the first visits to the witnesses became a standby link.
- **Cause.** A peer without neighbors dialed two of its witnesses as neighbors at once. Each handshake replaced the visit, and each witness then refused the link as full.
- **Fix.** A slow peer risks one such visit at a time.
- **Test.** That test, which fails on seed 3 without the fix.
- **Open, and not traced** (simulated, at a9935ea). `TestOverstatedDownlinkDoesNotChurnPushers` fails on 5 of 100 other seeds: three late bodies, and twice too many pushers.
  With a silent feeder, a slow station's proof reaches the age of 28 s on 3 of 120 seeds. The expected failures are `TestOverstatedDownlinkOnFurtherSeeds`
  and `TestSlowStationStaysCurrentWithASilentFeederOnFurtherSeeds`.
