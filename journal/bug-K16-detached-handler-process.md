# K16: a handler's detached process outlives its attempt

- **Found by** `docs/integration.md`, which stated it as a limit.
- **Symptom.** After `setsid` or `sudo`, a process could finish after the next order.
- **Cause.** Only the process group was killed.
- **Fix.** Partial: the token of C14 finds a process after `setsid`. One that also clears its environment or changes its user is not found. An unprivileged
  bridge may not signal another user's process; a cgroup for each attempt could, but needs delegation by the service manager, and was not tried. Handlers of
  different subjects still overlap after 2 s, as the manual promises.
- **Test.** `TestDetachedProcessWithoutEnvironmentEndsWithItsHandler` is an expected failure.
- **Cost.** As for C14.
