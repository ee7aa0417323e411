# K16: a handler's detached process outlives its attempt

- **Found by** `docs/integration.md`, which stated it as a limit.
- **Symptom.** After `setsid` or `sudo`, a process could finish after the next order.
- **Cause.** Only the process group was killed.
- **Fix.** The token of C14 finds a process after `setsid`. A random value of `RLIMIT_LOCKS` finds one that has also cleared its environment, or is another user's.
  The bridge, and now its watchdog too, waits for one that it may not signal. Handlers of different subjects still overlap after 2 s, as the manual promises.
- **Options, not built.** A bridge that is a child subreaper cannot tell which of several attempts an orphan belongs to, and stops being one when it is killed. A subreaper process
  for each attempt could, at the cost of a second process, and the bridge would no longer be the handler's parent. It would also find a process that resets its limits. A cgroup needs delegation.
- **Test.** Three cases of `TestDescendantOfHandlerEndsBeforeNextOrderOfItsSubject`, and `TestWatchdogWaitsForProcessThatItMayNotKill`.
- **Cost.** One more file is read for each young process. Another user's lasting process that a failed handler has started blocks its subject until it ends.

The resource limit did not survive a process that sets it, as `pam_limits` can. [A subreaper](../handler-cgroups.md#a-subreaper-replaces-the-marks) has since replaced all marks.
