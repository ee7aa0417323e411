# A41: a wiped station beside a lagging neighbor repeated a setpoint, and undid a later command

- **Found by** an independent tester (a model) of the core.
- **Symptom.** The handler got "open", "close", and after the wipe "open" again, within seconds.
- **Cause.** The wait of a recovered setpoint ended once the station had caught up with any neighbor, although its witnesses listed the command.
- **Fix.** The listings decide that wait now ([Q31](Q31-U22-command-overtakes-recovered-setpoint.md)). On real processes, 0 of 6 stations undid the command.
- **Test.** `TestSetpointWaitsForAListedCommandThroughAnOutageAndARestart`.
- **Cost.** That of Q31.
