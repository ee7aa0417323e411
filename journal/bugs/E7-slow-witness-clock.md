# E7: one witness's slow clock made a station skip a new command

## Finding

An independent tester (a model) of the core, on real processes. A witness stored a command while its clock was 10 minutes slow,
and restarted with a correct one. It listed the command as held, which outvoted two witnesses that had got it live and later.

## Cause

The saved time of delivery alone decided that an order of an earlier run was older than the asking log.

## Fix

If the issue time contradicts it, the order is undated, and the other witnesses decide. A command that was also drafted before the
log began is still skipped and reported.

## Test and cost

`TestSlowClockOfOneWitnessSkipsNoCommand`. No cost is known.

The remaining case is a known issue, with the expected failure `TestSlowClockOfOneWitnessSkipsNoCommandThatWasDraftedEarly`.

## Why it stays open

Proof: a witness has rebooted, and its log has a command whose issue and delivery times precede the asking log. In one history those times are right, and the lost disk ran the command while the other witnesses were cut off.
In the other the command was drafted early and published later, while that witness's clock was slow. Its disk is the same, and no monotonic clock spans the reboot.
Likewise, a restarted witness whose clock disagrees with the station's may have stopped while it was off, which makes an old command look new (`TestWallClockOfARestartedWitnessNeedsAgreement`).
The counter is only a lower bound (K5), so the station takes the reported skip.
