# K2 and K6: a restored disk image, or a copied enrollment directory, repeated commands

## Finding

Known since [the detection of restores](../restore-detection.md). An independent tester (a model) of the known bugs reproduced K2 on
real processes: after the return of an image, an acknowledged command ran again as a first attempt.

## Cause

All evidence of a restore was on the disk, and an image preserves it.

## Fix

A device counts its starts and handouts, syncs the count, and states it to its witnesses with a MAC that only it can make. After a
start, or a gap in time, it compares. A higher count of another run starts a recovery, which also voids the never-run marker. [The
protocol](../../docs/protocol.md#registration) has the rules.

## Options

| Option | Result |
|---|---|
| Count only starts | Misses an image that is taken while the daemon runs |
| Treat every start as a recovery | Skips each command that was published while an intact station was off |
| Signed statements without a link | A witness would verify a certificate and a signature for each, and needs a second rule for who is a witness |
| Visit the witnesses after each setpoint | Up to 300 rounds of 60,000 handshakes a day. Setpoints use only open links |
| Every order waits for a quorum of answers | A restarted UHF station had a setpoint before the answers in 25 of 30 runs of five seeds. Setpoints now wait for one answer |
| Slow peers behave like fast ones | 3 missed deadlines in `TestConnectedSlowPeersMissNoDeadline`, and 42.7 MB a month on idle NB-IoT. With later statements and fewer visits: no miss on 40 seeds, and 38.6 to 40.5 MB on 8 seeds, against 38.7 to 39.9 MB without a counter (simulated) |

## A late answer

An independent reviewer (a model) showed that a command which ran before a late answer stayed `applied`, without a problem. Each consumer now saves the commands that it got since the last earlier run
with a finished comparison (the base run). A detected restore makes them `order_suspect`, unless the snapshot shows that they are new. A setpoint that ran in that time makes the skip of a later command say that it was undone.
Asking only whether this run had handed out a command would miss a restart before the answer, and would not name the command. The counter's state has version 4 for the base run.
A command that the lost disk never got is reported too, since the witnesses cannot tell. One that ran in an earlier run whose comparison ended with outdated answers is not.

Setpoints now wait for the quorum too, unless the link is slow or metered. So with a majority of the witnesses dead, they wait the whole 10 s after a start.

Tests: `TestCommandThatRanBeforeTheDetectionOfARestoreIsReported`, `TestRestoredBaseRunCoversExactlyTheRunsSinceTheImage`, `TestOutdatedCounterAnswerReleasesNoSetpoint`.

## Why it stays open

Proof: a station that hears no witness with a later statement sees exactly what an intact station sees that was off since the image: the
same disk and the same packets. The intact one must run the command within its deadline, with every witness dead. So the command
repeats if no statement since the image reached a witness, or if none that has one answers within the wait. A later answer still
starts the recovery.

On a slow or metered link, a setpoint waits for only one witness that remembers an earlier run, for the deadlines above, so it also repeats if that one has missed every statement since the image.

With both copies of the counter damaged, an image and an intact disk hold the same files if nothing was handed out since, and a statement names only a count that neither can compare. The intact one must skip nothing (U5).
Not tried: a statement that also names the length of the log would separate most of these cases, but witnesses refuse a longer one.

## Tests and cost

`TestRestoredDiskImageRepeatsNoCommand`, `TestImageIsNoticedAfterOtherLosses`,
`TestRestoredSnapshotOfARunningMachineRepeatsNoCommand`, `TestCopyOfAnEnrollmentDirectoryIsNoticed` and
`TestIntactDiskStartsNoRecovery`. `TestDiskImageRepeatsNoCommandWithoutWitnesses` is the expected failure.

With dead or released witnesses, consumers wait 10 to 20 s after a start. Each command costs a state write, and up to one
handshake with each witness. By calculation, a witness of 60,000 stations stores 4.1 MB, and gets 200 handshakes a second for 5
minutes after a command for all of them. Each restart of a clone can start a recovery.

Beyond 256 starts without a comparison, each start used to continue the latest run, so an image and its successor shared a run. The oldest uncompared run is now dropped instead (`TestImageIsNoticedAfterMoreStartsThanTheCounterLists`).
