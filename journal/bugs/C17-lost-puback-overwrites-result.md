# C17: a lost PUBACK replaced the subscriber's result

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** `applied` became a final `failed`, and the retained current order was deleted.
- **Cause.** The bridge's late failure counted as an update of the result, and the bridge deleted the message in expectation of a retry.
- **Fix.** Once an acknowledgement without an epoch has ended an attempt, the bridge's own report on it is ignored. Retained messages follow from the daemon's
  state, as in C13.
- **Test.** `TestFailureOfForwardingReplacesNoResultOfSubscriber` and `TestLostPubackKeepsResultOfSubscriberAndRetainedOrder`. They fail at f9d45ab.
- **Cost.** None.
