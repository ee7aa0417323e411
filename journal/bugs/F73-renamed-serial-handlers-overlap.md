# F73, F83: with `--concurrency 1`, a renamed consumer's handler overlapped the old name's

- **Found by** an independent tester (a model) of the delivery fixes, on real processes. [B75](B75-stopping-consumer-stalls-another.md) had widened the case.
- **Symptom.** The old name got SIGTERM during a handler of "valve". The new name started one of "pump" beside it.
- **Cause.** A stopping bridge locked only its subjects.
- **Fix.** A stopping bridge with `--concurrency 1` takes one more lock until its exit. A bridge with that option waits for it at its start, if it has created its consumer.
- **Wrong guess.** At first every serial bridge waited. The tester restarted two unrelated ones together, and an order expired (F83).
- **Option rejected, by reasoning.** Waiting before each order would bring B75 back for every pair of serial consumers.
- **Tests.** `TestNewSerialNameWaitsForHandlerOfAnotherSubject` and `TestExistingSerialNameWaitsForNoOtherName`.
- **Cost.** One more request at each opening. A serial consumer that is created while an unrelated serial one is stopping waits too ([F75](F75-busy-subject-delays-commands.md)).
  A new name that restarts during its wait then waits only for the locked subjects.
