# K78: the promise check failed when its shell exited, or on an overloaded host

**Source:** [the check's journal](../promise-check.md), seed 80, and [its slow runs](../promise-check-slow.md).

**Cause.** The daemons shared the test's process group. The kernel sends SIGHUP to a group that becomes orphaned while a member is stopped.

**Fix.** Each daemon has its own session, which `TestDaemonsAreOutsideTheSessionOfTheShell` checks. The program is also built once, and no longer once for each timeline.

Two runs on a busy host also aborted because `sign` refused an order whose lifetime of 10 s had ended. The check now drafts such an order again.

**Not fixed.** The deadlines are in real time, so a host that starves the relay or the daemons still fails them. Excusing such stalls would ease the rule.
