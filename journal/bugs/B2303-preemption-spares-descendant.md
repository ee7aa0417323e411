# A preemption or a timeout spared the descendants of a handler that had exited with 0

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** A handler started its action in the background. A tombstone ended the attempt as `applied`, and the cancelled command acted 5 s later.

**Cause.** The supervisor withdrew its request to kill when the handler exited, and left the descendants to the subject's next handout. A tombstone causes none.

**Fix.** The request stays until the attempt has no process. An attempt that it ends is preempted or has failed, since the killed process may have been the action. No attempt leaves processes any longer, so the code that killed them later is deleted.

**Test.** `TestEndOfAnAttemptKillsTheDescendantOfAHandlerThatHasSucceeded`. `TestServiceOfSuccessfulHandlerOutlivesItsBridge` now expects a failure for its attempt that times out, and still requires that the service lives. So does the case "leave" of `TestNoOrderWaitsInsideTheBridgeForAnUnkillableProcess`.

**Cost.** A handler that leaves a lasting process without `setsid` now fails at its timeout.
