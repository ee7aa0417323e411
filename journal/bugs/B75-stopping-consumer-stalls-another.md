# B75: while one consumer stopped, another stalled on all subjects

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** A bridge got SIGTERM while its handler of "valve" ran for 50 s. Another consumer got an order of "valve", and its next order, for "siren", expired unread.
- **Cause.** The wait for the subject's lock blocked the bridge's only loop. [T45](T45-stopped-bridge-stalls-other-consumer.md) had bounded it only after the other process's exit.
- **Fix.** The bridge returns the order, and names the locked subjects in its requests, as `busy_subject`. The peer treats them like subjects with a running order.
- **Option rejected, by reasoning.** Acknowledging the order as `running` would fail an unstarted command after a crash, and let later commands overtake it.
- **Tests.** `TestHandlerOfAStoppingBridgeDelaysOnlyItsSubjectAtAnotherConsumer` and `TestBusySubjectDelaysOnlyItsOrdersAndTheCommandsBehindThem`.
- **Cost.** One request a second during the wait, and up to 1 s more after the lock ends. A waiting command still delays later commands, as behind any running order.
  A daemon of an earlier build refuses the parameter.
