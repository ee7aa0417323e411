# A delayed packet left a false queue

- **Found by** an independent tester (a model) of the network core, by reading.
- **Symptom.** In virtual time, one packet that had taken 34 s made the peer see a queue of 31.5 s.
- **Cause.** Timestamps have 16 bits, so the delay looked negative and became the minimum.
- **Fix.** A delay that falls by more than a round trip is ignored, unless that lasts for 5 s, as after a suspension.
- **Test.** `TestPacketThatWasDelayedForMostOfAMinuteLeavesNoFalseQueue`.
- **Cost.** After a suspension, one direction shows no queue for 5 s.
