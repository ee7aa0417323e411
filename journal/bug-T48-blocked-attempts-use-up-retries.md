# T48: attempts that an unkillable process blocked used up `--max-attempts`

- **Found by** an independent tester (a model) of the marker, retry and unkillable-process fixes. It came from the fix of [U41](bug-U41-U42-U48-order-waits-inside-the-bridge.md).
- **Symptom.** With `--max-attempts 3`, a block of 4 s took three attempts. The handler then ran once, and its first failure was final.
- **Cause.** The limit was compared with the peer's attempt number, which includes the attempts that failed unstarted.
- **Fix.** The bridge counts each order's blocked attempts, and adds them to the limit.
- **Test.** `TestBlockedAttemptsDoNotCountTowardMaxAttempts` fails without the fix. It needs root.
- **Cost.** `QUORUMCAST_ATTEMPT` can exceed `--max-attempts`. The count of a blocked order that never runs stays in memory until the bridge ends.

## Why it stays open

The fix is partial: the count is in memory, so the attempts that were blocked before a restart of the bridge still count. The test's case "restart" is the expected failure.
The peer would have to store the count and hand it out, which changes the API and the consumer's state. That was not attempted, for lack of time.
