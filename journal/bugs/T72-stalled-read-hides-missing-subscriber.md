# T72: a bridge's read of a topic can hide a missing subscriber

- **Found by** the author of the fix of T43, which causes it. It is a small remainder of U43.
- **Symptom.** A proxy passes a bridge's SUBSCRIBE, and withholds the UNSUBSCRIBE of the same write. Another station's command on that topic has no other subscriber, and is not failed. The station stays `stored`.
  By reading, the same can happen without a stall, between the two packets, if the sender has no setpoint of the subject and so sends no deletion first.
- **Cause.** The broker counts the reader as a subscriber.
- **Test.** `TestStalledReadOfATopicHidesNoMissingSubscriber`, an expected failure.

## Why it stays open

Proof: a bridge that never subscribes gets the same answers from a broker that has lost its state and from one that retains a newer order of an earlier release. It must publish to the first and not to the second, so it has to read, and MQTT has no read but a subscription.
While that lasts, the sender gets the same PUBACK as with a real subscriber that stays silent. To fail each command that overlaps a read was tried, and failed delivered commands (U45).
The fix of T43 stays, since that bug reverted a setpoint in every run without any fault of the path.
