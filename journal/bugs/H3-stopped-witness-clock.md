# H3: a witness whose clock had stopped made a wiped station repeat a command

## Finding

An independent tester (a model) of recorded histories, on real processes. The witnesses were off for 30 s and their clocks resumed
where they had stopped. A station that was wiped meanwhile got an acknowledged command again, as `attempt` 2.

## Cause

A witness dates an order from before its own start by its wall clock, and the station took that for "lacked it".

## Fix

The listing marks such a dating. The station accepts it only if its own clock agrees with the witness's within 5 s, plus the
request's delay, and otherwise treats the command as undated. Released stations read the mark as undated. Never accepting it would
skip a new command whenever the witnesses restart during a recovery.

## Test and cost

`TestWallClockOfARestartedWitnessNeedsAgreement`. A station with a wrong clock skips and reports a new command that only restarted
witnesses could date.
