# T49: an applied setpoint is repeated after a lost PUBACK

- **Found by** an independent tester (a model) of the MQTT markers and retries, who read the changed tests.
- **Symptom.** With `--retain`, the subscriber applies a setpoint whose PUBACK is lost, and gets it again as `attempt` 2.
- **Cause.** The fix of U43 and U45. The order has no marker, as after a crash of the broker. That change also made the test require the repetition.
- **Fix.** The bridge reads the topic first, and writes only the missing marker; see T43.
- **Test.** `TestLostPubackKeepsResultOfSubscriberAndRetainedOrder` forbids the repetition again.
