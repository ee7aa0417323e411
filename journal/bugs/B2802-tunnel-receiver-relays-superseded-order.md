# B2802: the receiver of a tunnel relays a delayed order without its successor (open)

**Found by.** An independent tester (a model) of side paths, on real daemons.

**Symptom.** An order is superseded during an outage of a tunnel. A pump behind the tunneled gateway runs it, as does an ordinary station if the publisher is tunneled.

**Cause.** Only the receiver's own actuators wait for the names of a delayed order. It stores and relays the order at once.

**Fix.** None was tried. The receiver would have to defer the completing message, as a link does, for orders of any target. That adds a request for each delayed order at every listener, and needs measurements in `udp-blocked`.

**Test.** `TestTunneledGatewayRelaysNoSupersededCommand` is an expected failure. `TestLinkedGatewayRelaysNoSupersededCommand` is its control.
