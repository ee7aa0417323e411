# C4: a command overtook one that waited for its subject

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** "close-valve" ran before the earlier "stop-pump", while a setpoint of the pump ran.
- **Cause.** An entry that waited for its subject left the queues, and only those were searched for prerequisites.
- **Fix.** It stays queued, and blocks what must follow it. From a lead: an earlier entry whose hold has ended since the last rescan is assessed again before a
  later one is handed out.
- **Test.** `TestCommandDoesNotOvertakeOneThatWaitsForItsSubject` and `TestCommandDoesNotOvertakeOneWhoseHoldEndedBeforeRescan`. They fail at f9d45ab.
- **Cost.** Later commands wait for the slow handler too, for up to its timeout.
