# G51: after a restore, a stopped consumer kept a stale `applied`

- **Found by** an independent tester (a model) of the operator's tools. It is the remainder of G30.
- **Symptom.** `coverage --applied` passed for "close" while the gate was in another group's state, and the station was `healthy`.
- **Cause.** If the other group's setpoint was newer than the backup, only the consumer's reading reopened the result.
- **Fix.** Receipts and `status` apply the same rule to the entries that the consumer has not read, on a copy of its state. The setpoint is then `pending`, and the consumer becomes dead.
- **Test.** `TestRestoredSetpointIsPendingWhileItsConsumerIsDown` fails without the fix.
- **Cost.** After a restore, the result of a restored setpoint takes one pass over the consumer's unread entries.
