# After a pause, a stored order ran while its cancellation was behind a backlog

**Found** by an independent tester (a model), on real processes. 29166018 has it too. The backlog variant of B3401 is the same case, with the cancellation discarded from the socket.

**Symptom.** A command and a setpoint waited on disk for their consumer. In a pause of 20 s, both were superseded, and 300 other orders followed at 150 kbit/s. 3 of 3 stations ran both.

**Cause.** At first a stored order did not wait for the catch-up after a pause. With [that wait](../outdated-successors.md) it still ran after 10 s, since the successor's header came 4 to 6 s later, behind the backlog.

**Fix.** During the wait, the station sends a name request for each stored order to two neighbors. The answer's wrapper names the successors, and a header request fetches each. That takes two round trips at the priority of control messages, whatever the backlog.
On real processes, none of 6 stations ran a superseded order with the pause's datagrams in the socket, and none of 6 with them dropped (two runs each).

**Test.** `TestStoredOrderDoesNotRunAfterAPauseWhileItsCancellationIsBehindABacklog`, which failed in all six cases before the fix.

**Cost.** Up to 64 requests of 8 bytes, and their answers, on each of two links, after each start or outage in which stored orders wait. The format is unchanged. No fleet scenario was measured.

**What remains.** The wait still ends after 10 s, with or without an answer. The request does not help beyond 64 orders, in a radio cell, with neighbors of the fourth release, or if both neighbors lack the successor.
B3401 is open for an uplink that fails during the pause: the discarded datagram was the only copy. Reading those datagrams again would bring back B3305, which is the more common case. Taking only their headers was not tried.
