# K14: a crash during an attempt repeats a setpoint or fails a command

- **Found by** `README.md` and `docs/integration.md`, which stated it as a limit.
- **Symptom.** A command that never ran is reported as failed.
- **Cause.** The action and its record are not atomic.
- **Fix.** Partial: C16 removes orderly stops, and a crash before the response. The rest has no fix. A crash just before the action and one just after it leave
  the same disk, so any rule either repeats the command in the second case or omits it in the first. Only the equipment can tell them apart.
- **Test.** `TestCommandRunsExactlyOnceWhereverItsConsumerCrashes` is an expected failure.
  About 1 in 600 slow-link schedules kills a peer within the 5 ms of a handout, and later skips that command. Any change of timing could therefore fail the 36 seeds of
  `TestSlowLinkSchedulesAreSafeAndDelayNoSmallOrder`. The checker now counts exactly that case as `skipped_after_crash`, which the test reports as this bug. Every other skip still fails it.
  A reviewer (a model) called that test weaker by exactly this case. `TestCommandRunsAfterACrashInItsHandoutAndALaterOrder` shows the case in every run, as an expected failure.
- **Cost.** None.

## Why it stays open

Proof: the handout is on disk, and the result is not. In one history the crash came just before the action, and in the other just after it. The disk and all later requests are the same, and the first needs a repetition that the second forbids.
