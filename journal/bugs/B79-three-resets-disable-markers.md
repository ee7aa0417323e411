# B79: three broken connections turned the markers off for the whole next one

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** A path ended three connections during their subscription. The fourth was stable and wrote no markers, so a command that a later crash of the broker lost was not reported.
- **Cause.** Three unanswered requests count as a refusal (Z4), and only a new connection tried again.
- **Fix.** The bridge ends such a connection itself, after 2 s, 16 s and so on up to a day. The first two times it also does so before a command.
- **Tests.** `TestCommandHasAMarkerAfterResetsThatResembleARefusal`. `TestBrokerThatRefusesMarkersByDisconnectingGetsACommand` checks that the retries end.
- **Cost.** A broker that does refuse by disconnecting gets six more pairs of reconnections on the first day and one on each later day, with their repetitions of setpoints.
- **Follow-up.** T83 covers the commands of a connection that still has no markers.
