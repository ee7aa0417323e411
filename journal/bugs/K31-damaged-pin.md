# K31: a damaged `fork` or `abandoned` state prevented the start

**Found by** the developers (models), who listed it as a limit in `docs/storage.md`; an independent tester (a model) reproduced it.

**How it showed.** One zeroed sector of `fork.state` made the daemon exit with 1.

**Cause.** Both copies lay in one sector, and the loss of either state was an error.

**Fix.** Each copy of a state is padded to 4 KiB blocks, which the earlier decoder accepts. If both are lost, the peer starts and relays, verifies each stored order before it serves it, issues no checkpoint, hands out nothing, and reports `pin_damaged`. Starting a recovery instead was rejected, because a setpoint of the abandoned branch would become current.

**Test.** `TestStateSurvivesTheLossOfAnyOneBlock`, `TestPeerWithALostPinRelaysButHandsOutNothing`.

**Cost.** A state file takes at least 8 KiB. An existing file gets the padding at its next write.
