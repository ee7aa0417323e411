# Q83: `rotation create` only warned at a peer that is known to lack orders

- **Found by** an independent tester (a model) of the operator's tools, by reading. It was then shown on real processes.
- **Symptom.** A station returned after its capped witnesses had pruned orders that it had missed. `rotation create` there exited with 0, and its seal omitted them.
- **Cause.** `checkSealSource` counted only the missing orders that a neighbor serves.
- **Fix.** It refuses a peer with the problem `orders_unavailable`. A witness that has pruned those orders can draft instead.
- **Test.** `TestSealSourceMustLackNoUnavailableOrder`.
- **Cost.** One witness that claims orders and serves none can cause this refusal. A stopped peer still gets only the warning.
