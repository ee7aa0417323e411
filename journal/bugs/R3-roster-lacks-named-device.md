# R3: coverage ignored a named device that its roster lacked

- **Found by** an independent tester (a model) of the control room's commands.
- **Symptom.** With an old copy of the roster, `coverage --wait --applied` exited with 0 while a gate that the order named was jammed.
- **Cause.** The check failed only if the roster had none of an order's targets.
- **Fix.** Each target must match a station of the roster. Otherwise the report has an alarm that names it, and the check fails. Groups are treated like devices.
- **Test.** `TestTargetThatTheRosterLacksFailsTheGoal`, which failed before the fix.
- **Cost.** A part of a roster cannot pass an order that names other devices. A roster that lacks only some members of a group is still undetectable, since no order lists them.
