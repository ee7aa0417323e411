# C13: a broker's crash brought back a superseded order

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** After a crash between two saves, the subscriber got "open" after "close", and nothing more.
- **Cause.** The bridge assumed that the broker kept what it had acknowledged.
- **Fix.** `GET /v1/consumers/NAME/subjects` states what the receiver should hold. At each connection, a retaining bridge reads the broker's retained IDs and
  publishes the orders that differ. A saved queue reverts a subscriber without `--retain` too, so that bridge repeats the current setpoints of the lost
  connection once.
- **Other attempts and options.** Publishing everything at each connection was rejected: each restart of a bridge would repeat every setpoint.
- **Test.** `TestSubscriberEndsAtCurrentOrderAfterBrokerCrash`. It fails at f9d45ab.
- **Cost.** At least 200 ms for each connection with `--retain`, and repetitions as attempt 2. A subscriber that reconnects before the bridge still sees the old
  order first, unless the broker saves each change.
