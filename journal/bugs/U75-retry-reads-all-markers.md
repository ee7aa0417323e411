# U75: each retry of a repetition read the markers of all bridges

- **Found by** an independent tester (a model) of the MQTT fixes.
- **Symptom.** While one subject had no subscriber, an idle bridge received 355 kB a minute from a broker with 600 markers.
- **Cause.** The retry of B71 subscribed to `quorumcast-bridge/#`.
- **Fix.** It subscribes only to the markers of the doubtful subjects. A slash in `--client-id` is percent-encoded in the topic, so that one wildcard matches every bridge.
- **Test.** `TestRetryOfARepetitionReadsOnlyTheMarkersOfItsSubject`.
- **Cost.** Above 256 doubtful subjects, or the broker's packet size, it still reads all markers. Its own repetitions then cause traffic of that order.
