# Tunnels without a link took memory and processor time

**Found** by a reviewer (a model), on real processes. 4,096 idle ones took a listener from 24 to 253 MiB, and their messages had no rate limit.

**Cause.** They had the limits of authenticated tunnels.

**Fix.** A listener keeps 512 of them, and closes the oldest of the source that has the most. One that exceeds 20 messages a second, after a burst of 200, is closed. The cost: against 512 hostile sources, a new tunnel has about 5 s for its handshake.

**Test.** `TestTunnelsWithoutALinkAreLimitedAtTheLargestSource`, `TestFloodClosesOnlyATunnelWithoutALink`.
