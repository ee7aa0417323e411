# A76: the upgrade deleted a retained setpoint for a late command that reached nobody

- **Found by** an independent tester (a model) of the MQTT and delivery fixes, on real processes. It is a regression of [Q82](Q82-reversal-before-the-upgrade.md).
- **Symptom.** Under the second release, a bridge retained "close", and a command with an earlier issue time failed with "no MQTT subscriber". After the upgrade the topic was empty, and "close" was `reversed`.
- **Cause.** `inferReversals` counted each failure as run. Its result also decided the subject's last handout, for which the bridge deletes a retained setpoint.
- **Fix.** `findLastRun` ignores an inferred reversal, so that is only reported. A failure for lack of a subscriber is no reversal.
- **Test.** `TestUpgradeInfersNoLastHandoutFromAFailedLateCommand`.
- **Cost.** After a real reversal under an earlier release, the setpoint with the latest issue time stays retained. A late command whose last attempt had no subscriber is only reported as failed, even if an earlier attempt had one.
