# K1, K4, K5 and K9: what a recovery cannot know

## Finding

The promise check and the design of [the snapshot](../recovery-snapshot.md). After a loss, a station skips and reports a new command
that no witness can date (K1), or that was published before its new log began (K5). One that is only probably new starts at
`attempt` 2, which the bridges skip (K4). It does not regain a setpoint that is older than 30 days (K9).

## Whether the counter helps

No. [The counter](K2-K6-disk-image.md) at a witness is a lower bound of what a station has run. "Ran the command and lost its
disk before the statement left" and "never got the command" leave the same state everywhere, even if statements named their
orders. Only a station that waits for a witness before each handout could tell them apart, and it would stop whenever its
witnesses are down.

K9 is outside the catch-up promise, which covers the orders of the last 30 days, but a consumer is also promised each current order. The station reports the gap.

## Why it stays open

Proof: in each pair, the wiped station and its witnesses end in the same state, and one history demands the command while the other forbids it.

| ID | The command is owed | The lost disk has run it |
|---|---|---|
| K5 | The station was off when the witnesses got it. | It was on, got it from a neighbor, and lost its disk before a statement reached a witness. |
| K1 | It was published after the wipe. One witness caught up on it, and the other lost its disk. | It was published before the wipe, and only the witness that lost its disk had it. |
| K4 | It was published after the wipe, and the witnesses caught up on it, or the station was off. | The witnesses were cut off before the wipe (K3), or the reboot moved the clock (E2). |

A statement at an orderly stop would not settle K5: the station may have started again without its witnesses, as an intact one must be able to. Nor would a statement from after the command arrived, since the station could have got the command later still.

## Tests

`TestCommandThatNoWitnessCanDateIsSkipped`, `TestNewCommandIsAFirstAttemptAfterARebootDuringTheRecovery`,
`TestCommandThatTheLostDiskNeverHeldIsHandedOut` and `TestWipedStationReportsAndRefusesWhatPredatesTheWindow`.
