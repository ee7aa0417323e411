# An omitted command from after a fence withheld a setpoint

**Found** by the promise check, once, in `TestPromisesHoldUnderFaults/seed=1` on a loaded host: `skipped: peer 4, disk 2: never received order fbc0a035`.
The setpoint was in the station's log, and was reported as `fenced`. The default consumer never got it. The checker was right, and is unchanged.

| Time in the run | Event |
|---|---|
| 23.2 s | The setpoint is issued, while the station is down with a truncated log |
| 23.5 s | The date of the station's fence |
| 25.6 s | A command of the same subject is issued, while the station is stopped again |
| 27.7 s | A rotation has omitted that command |
| 28.6 s | The station, which is still recovering, reports the setpoint as `fenced` |
| 28.9 s | A supplement has adopted the command. It runs, which moves the cursor above the setpoint |

**Cause.** A witness lists the omitted heads for a fence, and `HandleUnsealedHead` made each of them a floor, whatever its kind and issue time.
A command waits for its issue time, so the lost disk cannot have run one that was issued after the fence. `includeUnsealedRanks` had that condition for stored orders.
The function was the same in 29166018. The run needs the comparison of heads to fall between a rotation and its supplement, here about one second.

**Fix.** An omitted command raises the floor only if it was issued before the fence. The witness also lists the highest orders from before the fence,
so an earlier omitted command still withholds the setpoint. A later date reopens the fence, which lists the command again.

**Test.** `TestOmittedCommandWithholdsASetpointOnlyIfItPrecedesTheFence`. Its first case fails on all four seeds without the fix.

**Remaining case,** from reading the code. While a fence has no date or a provisional one, every omitted head still raises the floor, since it may have run. The setpoint is then reported as `fenced`.

**Cost.** No change of a format or of the protocol.
