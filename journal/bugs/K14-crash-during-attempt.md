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

## Review of the changed test

An independent reviewer (a model) ran the strict form on the seeds 1 to 60 (simulated). No command is skipped at f9d45ab or 631e980. At d4d9c33, seed 20 skips one, after a kill in its handout.
One event cannot show a higher rate, and the commit that moved that seed was not sought. The excuse needs an interrupted handout, a later order of the subject and a report, so it matches only this bug.
It allowed any number of such skips; more than two now fail the test. Seeds with a late order, which K50 already covered: 2 at f9d45ab, 0 at 631e980 and 3 at d4d9c33.

## Why it stays open

Proof: the handout is on disk, and the result is not. In one history the crash came just before the action, and in the other just after it. The disk and all later requests are the same, and the first needs a repetition that the second forbids.

A [later review](../review-of-changed-tests.md#second-review) restored the strict form of the test that had been eased for this bug.
