# Z27: a site outage of over a minute discarded a pruned setpoint that the witnesses held

**Found by** an independent tester (a model) of the status fixes. A regression of [J24](J24-pruned-setpoint-blocks-current.md).

**How it showed.** Two capped stations lost their uplink for 120 s, and a consumer was created at one. It skipped the setpoint after about 65 s, and did not get it once the uplink returned.

**Cause.** The minute before the skip ran on any neighbor's claim, also while no witness was in reach.

**Fix.** The minute starts again whenever the peer is not current. A pause would leave too little of it after the outage, since a checkpoint stays current for 28 s. With the tester's script, the setpoint then ran 1 s after the outage.

**Cost.** While a peer is not current, a setpoint that every peer has pruned is not skipped. The peer reports `log_damaged` meanwhile.

**Test.** `TestPrunedSetpointIsNotSkippedDuringAnOutage`, which reports the skip without the fix.
