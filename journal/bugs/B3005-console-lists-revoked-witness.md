# A console drafted a list with revoked witnesses

**Found by** an independent tester (a model).

**Symptom.** `propose` accepted a list that `order create --data` refused.

**Cause.** Only the command called `CheckWitnesses`.

**Fix.** The console's drafts call it too, with the revocations on its peer's disk. A list that was drafted elsewhere is not checked again when it is proposed.

**Test.** `TestConsoleDraftsNoListWithARevokedWitness`.

**Cost.** Such a draft opens the peer's log.
