# K2 and K6: a restored disk image, or a copied enrollment directory, repeated commands

## Finding

Known since [the detection of restores](restore-detection.md). An independent tester (a model) of the known bugs reproduced K2 on
real processes: after the return of an image, an acknowledged command ran again as a first attempt.

## Cause

All evidence of a restore was on the disk, and an image preserves it.

## Fix

A device counts its starts and handouts, syncs the count, and states it to its witnesses with a MAC that only it can make. After a
start, or a gap in time, it compares. A higher count of another run starts a recovery, which also voids the never-run marker. [The
protocol](../docs/protocol.md#counter) has the rules.

## Options

| Option | Result |
|---|---|
| Count only starts | Misses an image that is taken while the daemon runs |
| Treat every start as a recovery | Skips each command that was published while an intact station was off |
| Signed statements without a link | A witness would verify a certificate and a signature for each, and needs a second rule for who is a witness |
| Visit the witnesses after each setpoint | Up to 300 rounds of 60,000 handshakes a day. Setpoints use only open links |
| Every order waits for a quorum of answers | A restarted UHF station had a setpoint before the answers in 25 of 30 runs of five seeds. Setpoints now wait for one answer |
| Slow peers behave like fast ones | 3 missed deadlines in `TestConnectedSlowPeersMissNoDeadline`, and 42.7 MB a month on idle NB-IoT. With later statements and fewer visits: no miss on 40 seeds, and 38.6 to 40.5 MB on 8 seeds, against 38.7 to 39.9 MB without a counter (simulated) |

## Why it stays open

Proof: a station that hears no witness with a later statement sees exactly what an intact station sees that was off since the image: the
same disk and the same packets. The intact one must run the command within its deadline, with every witness dead. So the command
repeats if no statement since the image reached a witness, or if none that has one answers within the wait. A later answer still
starts the recovery.

A setpoint waits for only one witness that remembers an earlier run, for the deadlines above, so it also repeats if that one has missed every statement since the image.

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
