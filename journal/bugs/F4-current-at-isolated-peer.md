# F4: `current` did not say that its peer was cut off

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** It printed a superseded order at a station that had started without its uplink.
- **Cause.** The command checked only for a recovery.
- **Fix.** It says on standard error that later orders may exist. It still succeeds, because an intact station must work without its witnesses.
- **Test.** `TestCurrentSaysThatAnIsolatedPeerMayLackOrders`. It fails at f9d45ab.
- **Cost.** One more request. A reader of `/v1/current` must read `/v1/status` itself.

**Verdict** of an independent tester (a model) of the consumer and coverage fixes: the command now says when it cannot tell, as promised. `/v1/current`, at ec207ca, still says nothing.
