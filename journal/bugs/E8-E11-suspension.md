# E8 and E11: a suspension was missing from the ages of orders and of the log

## Finding

An independent tester (a model) of the core, on real processes. After a suspension of its witnesses, a wiped station ran a command
twice as a first attempt. A suspended station skipped a new one.

## Cause

The monotonic clock stops during a suspension. A step of the wall clock renewed the clock samples, but corrected no age.

## Fix

Each step is recorded. The part that the kernel's boot clock confirms is added to the ages. The rest may be a paused virtual
machine or a corrected clock, so a witness calls an order undated if that part could decide.

## Test and cost

`TestSuspensionCountsInTheDatingOfACommand`. Suspensions are noticed once they add up to 5 s. A correction of every witness's
clock during a recovery can cause a reported skip.
