# A metered gateway refused the stations on its own LAN

**Found** by an independent tester (a model), on real processes. With `lan_discovery = false`, or a LAN in 100.64.0.0/10, a new pump kept an open fence. The fix of B1708 had caused it.

**Cause.** The gateway's consent used the subnets that it searches for peers, which are only the private IPv4 ones, and none without the discovery or with a listener on one address.

**Fix.** The daemon also reports the subnets of the broadcast interfaces on which it listens. A device there gets the consent, unless that subnet holds a bootstrap peer and so is the fleet's network.

**Test.** `TestMeteredGatewayServesAStationOnASubnetThatItDoesNotSearch`, `TestAttachedSubnetsAreThoseOfTheListenerOnBroadcastInterfaces`.

**Cost.** An enrolled device in the subnet of a gateway's uplink can make it a witness, if that is a broadcast interface and holds no bootstrap peer. That already held for a private subnet.
