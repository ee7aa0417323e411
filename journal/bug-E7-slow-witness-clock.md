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
