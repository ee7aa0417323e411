# A withdrawn proposal was published by a console that had lacked it

**Found by** an independent tester (a model).

**Symptom.** `--withdraw` exited with 0, and the signers then created the proposal at the second console.

**Cause.** `propose` accepted `not_found`, and that console recorded nothing.

**Fix.** `propose` repeats the request there with the whole ID and `known_elsewhere`. The console keeps the last 1,000 such IDs, and creates their proposals as withdrawn. A mistyped ID still fails, since no console knows it.

**Test.** `TestWithdrawalBindsAConsoleThatLackedTheProposal`.

**Cost.** The command fails at a console of the fourth release that lacks the proposal.
