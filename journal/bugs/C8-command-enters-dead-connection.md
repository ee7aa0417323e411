# C8: a command did not wait for a broker whose host was down

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** A command that was published 20 s after the host stopped failed for good.
- **Cause.** The connection looked intact until its keep-alive ended.
- **Fix.** The bridge pings the broker before each one-shot command. Without an answer, it returns the command with the result `"unstarted"`.
- **Other attempts and options.** Resuming the MQTT session would send the PUBLISH again, which at QoS 1 can run a command twice.
- **Test.** `TestCommandWaitsForBrokerThatNoLongerAnswers`. It fails at f9d45ab.
- **Cost.** One round trip for each command. A broker that dies within the following round trip still fails it, which is reported.
