# F3: `current` omitted a subject whose first order was incomplete

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** While the station's writes failed, `current` printed nothing for a subject with a confirmed order, and exited with 0.
- **Cause.** It took its subjects only from the log.
- **Fix.** It also asks the core for verified headers, and fails if one matches. A header from before a restart has only the hash of its subject, so it matches every pattern with `*`.
- **Test.** `TestCurrentFailsWhileFirstOrderOfMatchingSubjectIsIncomplete`. It fails at f9d45ab.
- **Cost.** `current` also fails while the body of a matching first order is in transfer.
