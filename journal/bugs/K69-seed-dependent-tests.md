# K69: two tests failed on other seeds

- **Found by** the developers (models), in simulations; see [unproven-claims.md](../unproven-claims.md).
- **State.** It no longer shows. At a9935ea, `TestLiveBodyOvertakesCatchUp` and `TestSmallOrdersMeetTheirDeadlineBelowTheNominalRate` each pass on 60 further seeds: 100 to 102, 110 to 112, and so on to 292. That does not exclude the earlier rate of the second, 1 in 60.
