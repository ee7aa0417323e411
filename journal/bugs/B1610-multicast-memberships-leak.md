# B1610: a station could not join its multicast group after 20 resets of its radio

**Found by.** An independent tester (a model) of conformance to standards, on real daemons.

**Symptom.** After its interface had been created again 20 times, a station had no base until its daemon restarted.

**Cause.** Linux keeps the memberships of deleted interfaces on the socket, and allows 20.

**Fix.** The daemon joins by interface index, and leaves the group on each index that no longer exists.

**Test.** `TestStationLeavesTheGroupOnDeletedInterfaces`, with a model of the socket.

**Cost.** One more listing of the interfaces every 10 s.
