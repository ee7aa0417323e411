# R2, C9: one consumer's result hid another's skip

- **Found by** two independent testers (models): of the control room and of the connectors.
- **Symptom.** `coverage --wait --applied` exited with 0 while the gate was open.
- **Cause.** `applied` outranked `skipped`.
- **Fix.** A skip outranks everything but a failure, and one for a successor outranks `applied`. A consumer that was created after the order does not count if
  it started at the end, found the order superseded, or inherited it from its earlier name.
- **Test.** `TestResultOfOneConsumerHidesNoSkipOfAnother`. It fails at f9d45ab.
- **Cost.** A display that misses an order now fails the station's coverage.
