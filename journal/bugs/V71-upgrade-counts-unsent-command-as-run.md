# V71: the upgrade deleted a retained setpoint for a later command that reached nobody

- **Found by** an independent tester (a model) of client histories, on real processes. The variant with a late setpoint is a regression of [A76](A76-upgrade-deletes-retained-setpoint.md).
- **Symptom.** Under the second release, a bridge retained "close", and a command with a later issue time failed with "no MQTT subscriber". After the upgrade the topic was empty, and only the command was reported.
- **Cause.** Only `inferReversals` read that reason. The command had no undelivered count, so `mayHaveRun` counted it as run, and the bridge deleted the setpoint.
- **Fix.** `inferUndeliveredCommands` sets the count at the upgrade, unless an attempt is in progress.
- **Test.** `TestUpgradeCountsNoCommandWithoutASubscriberAsRun`. No independent tester has seen the fix.
- **Cost.** The second release stored only the last result. If another attempt at such a command was interrupted or unanswered and did reach a subscriber, the earlier setpoint stays retained, as under that release, and its retries continue. The command is still reported as failed.

## Why it stays open

Proof: the second release kept the reasons of only its last 64 failures. For an older command, "no MQTT subscriber" and a failure after delivery leave the same state, but the first must keep the setpoint and the second must delete it. `TestUpgradeCountsNoCommandAsRunWhoseNoSubscriberReasonWasEvicted` shows this remainder.
