# Q45: a paused client ran a command that its replacement had applied

- **Found by** an independent tester (a model) of the clients, by reading.
- **Symptom.** A bridge was paused just before its order arrived. Another process opened the consumer and applied the command. The first then ran it too, as `attempt` 1.
- **Cause.** After a slow response, `PollNext` checked the order's flags, but not the epoch.
- **Fix.** It checks both.
- **Test.** `TestReplacedBridgeThatWasPausedRunsNoCommand`, on real processes.
- **Cost.** One more local request for an order that took over 100 ms to come. A pause after that check still allows the repetition, and only the actuator can prevent that.
