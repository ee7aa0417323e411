# B3307: an outage of the publisher made the fleet skip rows

**Found by.** An independent tester (a model) of a fleet under load and faults, on real daemons.

**Symptom.** After a desk was cut off for 20 s in an upload of 120 commands, every station skipped the same 36. They were reported as `overtaken`.

**Cause.** The rows leave in no sequence, so the interruption left gaps. The stations' neighbors answered the probe, so each gap ended after 10 s.

**Fix.** A signed predecessor is awaited for 5 minutes without progress, wherever the delay is.

**Test.** `TestOutageOfThePublisherDoesNotEndTheWait` fails without the fix. The tester's script and its control pass.

**Cost.** A command whose predecessor is lost is 5 minutes late instead of 10 s. [One wait for a signed predecessor](../signed-predecessors.md) has the options and the limits.
