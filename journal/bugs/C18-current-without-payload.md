# C18: `current` succeeded without a payload

- **Found by** an independent tester (a model) of the connectors, as a lead. It was reproduced at the delivery log.
- **Symptom.** The first `current` that met a damaged entry printed it without its payload, and exited with 0. Later calls failed until the repair.
- **Cause.** An entry is held once a read has failed, and `current` read its entries only after it had checked the holds.
- **Fix.** It reads each current order before it answers. Evaluating the entry again after that read did not work, because the core learns of the damage later.
- **Test.** `TestCurrentFailsForDamageThatItIsTheFirstToRead`.
- **Cost.** One more read of each current order for each call.
