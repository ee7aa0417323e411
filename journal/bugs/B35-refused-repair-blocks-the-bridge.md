# B35: one refused topic blocked every order of the MQTT bridge

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** With `--retain` and two setpoints on a topic that the broker refuses by disconnecting, no other order was forwarded in 60 s.
- **Cause.** Each connection began with the repairs, and the deletion of that topic's retained message ended it. Repeating a setpoint had the same flaw.
- **Fix.** A repair that ends the connection has a backoff for its subject, from 2 s to an hour, and after repeated failures new orders get the first 2 s of a connection.
  A count of failures that each connection resets, as for subscriptions, was rejected: two refused topics would take turns for ever.
- **Test.** `TestRepairThatTheBrokerRefusesByDisconnectingBlocksNoOrder`.
