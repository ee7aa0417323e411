# B3303: a second device on the LAN ended the wait in an outage

**Found by.** An independent tester (a model) of a fleet under load and faults, on real daemons.

**Symptom.** After an outage of 20 s of a site's uplink, 42 to 91 of 120 commands never ran at each pump. They were reported as `overtaken`.

**Cause.** The wait was suspended only while no link answered a probe. The neighbor on the LAN answered, and lacked the same rows.

**Fix.** The wait no longer depends on any link, and the probe is deleted.

**Test.** `TestNeighborOnTheSiteDoesNotEndTheWaitInAnOutage` fails without the fix. The tester's script and its control pass.

**Cost.** A command whose predecessor is lost is 5 minutes late instead of 10 s. [One wait for a signed predecessor](../signed-predecessors.md) has the options and the limits.
