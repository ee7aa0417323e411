# Q47: a repeated dismissal of a reversal was refused, and a crash left a false one

- **Found by** an independent tester (a model) of the clients, by reading. Both were then shown in tests, but not on real processes.
- **Symptom.** Repeating the dismissal of a reversed order, as after a lost connection, answered 400. And `order_reversed` outlasted a later setpoint that was handed out before a crash and acknowledged after it.
- **Cause.** A dismissal left no trace. A reserved handout needs no write, so its change of the record was lost.
- **Fix.** The record names the dismissed order, and a handout that replaces a record is saved.
- **Test.** `TestDismissalOfAReversalCanBeRepeated` and `TestReversalEndsWithASetpointThatIsAcknowledgedAfterACrash`.
- **Cost.** One more write for the first setpoint after a reversal.
