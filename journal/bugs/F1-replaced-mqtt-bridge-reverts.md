# F1: a replaced MQTT bridge forwarded a superseded order

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** A paused bridge resumed after its replacement had sent "close", and sent "open".
- **Cause.** It held the answer to its long poll, and its connection was still open.
- **Fix.** The fixes of C1 and F2: the broker has closed its connection, and the order is checked again.
- **Test.** `TestReplacedMQTTBridgeRevertsNoSetpoint`. It fails at f9d45ab.
- **Cost.** None beyond those.
