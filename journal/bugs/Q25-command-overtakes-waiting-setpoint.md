# Q25, Q31: a command overtook a setpoint that waited for the catch-up

**Found by** an independent tester (a model) of the fixes of U12 and Q11.

**How it showed.** A pump started without the setpoint of its new group, which was then skipped. So did one with a recovered setpoint.

**Cause.** The wait of G24 delayed no other order.

**Fix.** A later command of the subject ends that setpoint's wait, so both are handed out at once, in sequence.

**Test.** `TestCommandEndsWaitOfItsSetpointForCatchUp`.

**Cost.** That setpoint may have a successor that has not arrived.

For a recovered setpoint, this fix caused Z23. [Q31](Q31-U22-command-overtakes-recovered-setpoint.md) has its replacement.
