# A paused station ran a superseded order from its tunnel's buffer

**Found** by an independent tester (a model), on real processes.

**Symptom.** After a pause of 20 s, 3 of 10 stations without UDP ran "open", 22 s after "close" had been confirmed.

**Cause.** The first fix of B3305 discarded only UDP datagrams. The order in the TCP buffer waited 10 s for its successors' names, which were behind the backlog in the same stream.

**Fix.** The part of B3305's fix for tunnels: a peer discards what they deliver in the second after a pause. In two later runs of the tester's script, none of 12 stations ran "open".

**Test.** `TestOrderInTheTunnelOfAPausedStationDoesNotRunAfterItsCancellation`.

**Cost.** The orders of a pause are sent again.
