# B2003: a station that its base had dropped never joined again

**Found by.** An independent tester (a model) of radio cells and tunnels, on real daemons.

**Symptom.** A base gave up a link during a fade of 2 minutes. The station still decrypted the broadcasts and reported `served`, lacked a revocation, and passed orders to the revoked device.

**Cause.** A verified broadcast counted as proof of the link, and an idle station sends almost nothing.

**Fix.** The station probes its link after 21 s of silence, and when the signed count of stations falls. The base names successors for every holder of the key, with or without a link. A revocation also replaces the key ([B2004](B2004-broadcast-overtakes-revocation.md)).

**Test.** `TestCellStationRejoinsABaseThatHasDroppedItsLink` and `TestNoPathLetsAnOrderOvertakeARevocation` fail without the fix.

**Cost.** After a departure, each station sends one probe, spread over the cell's window for joins. A station that hears the base but cannot send misses its own removal if another station joins between two broadcasts that it hears. The next key then makes it join.
