# B2015: TCP retransmitted a superseded order

**Found by.** An independent tester (a model) of radio cells and tunnels, on real daemons.

**Symptom.** After an outage of 5 s, a tunneled station ran "open" over 3 s after "close" was confirmed.

**Cause.** A link renews the names of a pending message, but cannot reach one that TCP holds.

**Fix.** If a packet with over 1 s of extra delay completes an own order, the receiver asks the sender for its present names. Only the actuators wait, for at most 10 s. A new flag of the claim says that a peer answers.

**Test.** The tunnel cases of `TestNoPathRunsASetpointThatWasSupersededInAnOutage` and `TestNoPathRunsACommandThatWasCancelledInAnOutage` fail without the fix.

**Cost.** A round trip for each delayed own order. Both ends need the fix. The hold is not saved, so a restart within it ends it. [The rules of a link on every path](../side-paths.md) has the measurements.
