# U44: a change of `--client-id` failed the delivered commands of the last 24 hours

- **Found by** an independent tester (a model) of the bridge fixes. It came from the partial fix of K17.
- **Symptom.** The bridge reported "the broker lost its state", although the broker had never stopped.
- **Cause.** The topic of the command count had the client identifier, but the peer keeps the counts by consumer.
- **Fix.** The topic has the identifier that is derived from the device key and the consumer's name, whatever `--client-id` is.
- **Tests.** `TestChangeOfClientIDFailsOnlyALostCommand`. `TestCrashOfBrokerWithTheManualsSettingsFailsNoEarlierCommand` shows that a restart fails earlier commands only without the manual's broker settings.
- **Cost.** None.
