# The MQTT bridge published a dismissed setpoint at its next connection

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** A failed setpoint was dismissed. After a restart of the broker, the subscriber applied it.

**Cause.** The list of subjects offered any setpoint at the cursor, and only the bridge's memory of one connection held it back.

**Fix.** The list omits a setpoint whose failure was dismissed, and the check of its handout says `ended`. That came with the [one check of a handout](../one-check-of-a-handout.md).

**Test.** `TestDismissedSetpointIsNotForwardedAgain`.

**Cost.** None.
