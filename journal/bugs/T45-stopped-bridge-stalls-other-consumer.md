# T45: the unkillable process of a stopped bridge stalled another consumer on all subjects

- **Found by** an independent tester (a model) of the marker, retry and unkillable-process fixes.
- **Symptom.** A bridge with an unkillable process of "valve" was restarted. A second `consumer exec` got an order of "valve", and never ran the next command, for "siren".
- **Cause.** The watchdog keeps the stopping bridge's subject lock while the process lives. `waitForOtherProcess` waited for that lock in the only loop, without a bound.
- **Fix.** A stopping bridge takes a second lock for each subject, which its watchdog does not share. Another bridge waits while that is held, and 3 s longer. It then fails the subject's orders unstarted, until the watchdog's lock ends.
- **Option rejected, by reasoning.** Bounding the wait by the waiting bridge's `--timeout` would fail a command behind a regular handler with a longer timeout.
- **Tests.** `TestUnkillableProcessOfAStoppedBridgeBlocksOnlyItsSubjectAtAnotherConsumer` fails without the fix. `TestCommandWaitsForTheRunningHandlerOfAStoppingBridgeBeyondItsOwnTimeout` guards the regular wait. Both need root.
- **Cost.** The other consumer pauses for 3 s for each blocked subject, and fails its commands of that subject instead of running them late.
  A stopping bridge of an earlier build has no second lock, so the same happens 3 s into the wait for its regular handler. Handlers of one subject still do not overlap.
