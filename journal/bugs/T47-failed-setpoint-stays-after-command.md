# T47: a failed setpoint stayed retained after a later command

- **Found by** an independent tester (a model) of the MQTT markers and retries.
- **Symptom.** After an upgrade or a broker's crash, every new subscription got a setpoint that the subscriber had failed and that a command had followed.
- **Cause.** The daemon showed a later command only for an `acknowledged` subject, and this one is `void`.
- **Fix.** The subject's status has `has_later_command`. The bridge asks once in each connection, and deletes the topic.
- **Test.** `TestFailedSetpointIsDeletedOnlyAfterACommand`.
- **Cost.** A new field in the API, and one request for each `void` subject in each connection.
