# F6: a bridge that exited at each start was never dead

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** An order waited for 40 s at a healthy station.
- **Cause.** Each opening reset the idle time, as did a dismissal and a subscriber's acknowledgement.
- **Fix.** None of them does.
- **Test.** `TestConsumerThatIsOnlyOpenedBecomesDead`. It fails at f9d45ab.
- **Cost.** None.
