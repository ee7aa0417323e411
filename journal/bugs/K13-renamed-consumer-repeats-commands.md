# K13: a renamed consumer ran commands again

- **Found by** `docs/integration.md`, which stated it as a limit.
- **Symptom.** A new name got the unexpired commands of the old one as first attempts.
- **Cause.** Each name had its own history only.
- **Fix.** A new name skips and reports the commands that a deleted consumer was handed, or that another has acknowledged unless it is waiting for an order. One
  that the other left unacknowledged is uncertain, as it would be for that name.
- **Other attempts and options.** `connected` stays true for 2 minutes after a process is killed in an attempt, so it is not used. The first version also
  skipped unacknowledged commands for every kind of consumer, which failed an existing test in some runs.
- **Test.** `TestNewNameSkipsAndReportsCommandsThatAnotherWasHanded` fails at f9d45ab. `TestNewNameGetsCommandsOfConnectedConsumer` is its control.
- **Cost.** A second application that is created while the first is busy skips the first one's commands.
