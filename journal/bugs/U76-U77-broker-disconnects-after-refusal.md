# U76, U77: a broker that disconnects after a refusal stopped all orders

- **Found by** an independent tester (a model) of the MQTT fixes.
- **Symptom.** With the manual's Mosquitto settings, the bridge reconnected forever and forwarded nothing if the access list lacked the markers (U76), or with `--retain` one subject (U77).
- **Cause.** With `max_queued_messages 0`, Mosquitto 2.0.11 closes the connection after PUBACK 0x87. The bridge took the PUBACK for a harmless answer, so no backoff began, and each connection repeated the request.
- **Fix.** A ping follows each refusal. If it fails, the refusal counts as one by disconnecting, and the connection gets no further order. After such a refusal of a marker, the bridge writes none until a stable connection has ended.
- **Tests.** `TestBrokerThatDisconnectsAfterARefusedMarkerGetsLaterOrders`, `TestBrokerThatDisconnectsAfterARefusedSubjectGetsOtherOrders`.
- **Cost.** A round trip for each refusal. At such a broker, each retry of a refused order causes a reconnection.
