# F73: with `--concurrency 1`, a renamed consumer's handler overlapped the old name's

- **Found by** an independent tester (a model) of the delivery fixes, on real processes. [B75](bug-B75-stopping-consumer-stalls-another.md) had widened the case.
- **Symptom.** The old name got SIGTERM during a handler of "valve". The new name started one of "pump" beside it.
- **Cause.** A stopping bridge locked only its subjects.
- **Fix.** A stopping bridge with `--concurrency 1` takes one more lock until its exit. A bridge with that option waits for it at its start.
- **Option rejected, by reasoning.** Waiting before each order would bring B75 back for every pair of serial consumers.
- **Test.** `TestNewSerialNameWaitsForHandlerOfAnotherSubject`.
- **Cost.** A serial bridge that starts while an unrelated serial one is stopping waits too, for up to that one's `--timeout`.
