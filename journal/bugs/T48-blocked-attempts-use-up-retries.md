# T48: attempts that an unkillable process blocked used up `--max-attempts`

- **Found by** an independent tester (a model) of the marker, retry and unkillable-process fixes. It came from the fix of [U41](U41-U42-U48-order-waits-inside-the-bridge.md).
- **Symptom.** With `--max-attempts 3`, a block of 4 s took three attempts. The handler then ran once, and its first failure was final.
- **Cause.** The limit was compared with the peer's attempt number, which includes the attempts that failed unstarted.
- **Fix.** The bridge acknowledges such an attempt with `blocked`. The peer counts those in the consumer's state, and hands out the count, which the bridge adds to the limit.
- **First attempt.** The bridge kept the count in memory, so the attempts that were blocked before its restart still counted.
- **Tests.** `TestBlockedAttemptsDoNotCountTowardMaxAttempts`, which needs root, and `TestBlockedCountOutlastsARestartAndIgnoresRepeatedRequests`.
  The case "restart" now restarts the daemon too, and waits for the acknowledgement before it kills the bridge: an interrupted attempt may have run, and counts.
- **Cost.** `QUORUMCAST_ATTEMPT` can exceed `--max-attempts`. Two optional fields in the API, and one in the state. A daemon of an earlier build refuses `blocked`.
