# K1, K4, K5 and K9: what a recovery cannot know

## Finding

The promise check and the design of [the snapshot](recovery-snapshot.md). After a loss, a station skips and reports a new command
that no witness can date (K1), or that was published before its new log began (K5). One that is only probably new starts at
`attempt` 2, which the bridges skip (K4). It does not regain a setpoint that is older than 30 days (K9).

## Whether the counter helps

No. [The counter](bug-K2-K6-disk-image.md) at a witness is a lower bound of what a station has run. "Ran the command and lost its
disk before the statement left" and "never got the command" leave the same state everywhere, even if statements named their
orders. Only a station that waits for a witness before each handout could tell them apart, and it would stop whenever its
witnesses are down.

K9 is outside the catch-up promise, which covers the orders of the last 30 days, but a consumer is also promised each current order. The station reports the gap.

## Tests

`TestCommandThatNoWitnessCanDateIsSkipped`, `TestNewCommandIsAFirstAttemptAfterARebootDuringTheRecovery`,
`TestCommandThatTheLostDiskNeverHeldIsHandedOut` and `TestWipedStationReportsAndRefusesWhatPredatesTheWindow`.
