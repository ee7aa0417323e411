# B2802: the receiver of a tunnel relayed a delayed order without its successor

**Found by.** An independent tester (a model) of side paths, on real daemons.

**Symptom.** An order is superseded during an outage of a tunnel. A pump behind the tunneled gateway ran it, as did an ordinary station if the publisher was tunneled.

**Cause.** Only the receiver's own actuators waited for the names of a delayed order. It relayed the order at once. The names also covered only the receiver's own targets.

**Fix.** The receiver asks for the names of each delayed order, and the answer lists the successors for any target. Its links hold the order's envelope and pieces until it relays those successors, for at most 10 s. The messages then get new wrappers.
[Evidence about successors after a wait](../outdated-successors.md) has the options and what remains.

**Test.** `TestTunneledGatewayRelaysNoSupersededCommand` and `TestTunneledGatewayRelaysAnOrderWhoseNamesNeverCome`.

**Cost.** A round trip before a delayed order is relayed. The answer's format has changed, but no release has it.
