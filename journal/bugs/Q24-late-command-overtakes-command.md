# Q24: a command overtook an earlier command of another subject

**Found by** an independent tester (a model) of the fixes of U12 and Q11.

**How it showed.** "start-pump" ran before "open-valve", because a later setpoint of the pump preceded both in the log.

**Cause.** The late command took the setpoint's turn.

**Fix.** The rule of Z25. Postponing the setpoint, the first fix, caused that bug.

**Test.** `TestLateCommandOvertakesNoEarlierCommand`.

**Cost.** None known.
