# U78: Mosquitto drops the orders of a restored anonymous session

- **Found by** an independent tester (a model) of the MQTT fixes.
- **Symptom.** Mosquitto 2.0.11 with an `acl_file` restarted cleanly. It acknowledged a command for an absent subscriber without a user name, and never delivered it.
- **Cause.** In the broker, which seems to give a restored anonymous session no access until it reconnects. A subscriber with a user name gets the command.
- **Fix.** None in the bridge. This is a case of K17, and the manual requires user names.
- **Test.** `TestAnonymousSubscriberGetsACommandThatFollowsARestartOfARestrictedBroker` is an expected failure.

## Why it stays open

Proof: that of K17. The broker keeps its markers and sends the same PUBACK as for a queued command, so the bridge cannot tell the loss from a delivery.
