# C1: an abandoned MQTT connection delivered a superseded order

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** After 16 s without a path to the broker, the subscriber got "close" and then "open".
- **Cause.** The kernel kept retransmitting on the closed socket, and with an empty client identifier the broker kept that connection.
- **Fix.** The default identifier is derived from the device key and the consumer's name, so the broker closes the old connection, also behind a proxy.
  `SO_LINGER` 0 discards unsent data, also if no new connection follows. A bridge checks its epoch before it connects.
- **Test.** `TestOrderOnAbandonedMQTTConnectionCannotFollowItsSuccessor`. It fails at f9d45ab.
- **Cost.** Each connection ends with a TCP reset.
