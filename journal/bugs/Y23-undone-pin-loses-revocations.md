# Y23: undoing a pin did not restore the branch's revocations

- **Found by** an independent tester (a model) of the transport fixes.
- **Symptom.** All peers were pinned to the wrong file, and then to the right one. A revoked device got new orders, and no peer had a problem.
- **Cause.** A pin deleted the revoked keys and the amendments of the branch that it left.
- **Fix.** The pin first saves them in the state `abandoned-amendments`, by generation and hash. They apply again whenever the chain contains that generation.
- **Test.** `TestUndoingAPinRestoresTheAmendments`.
- **Cost.** That state is never removed. It holds one generation's amendments for each abandoned branch. What an earlier release has deleted must be published again.
  The pin also deletes the pages of that branch. Those of revoked devices are rebuilt from the keys; a retirement's come from a neighbor, or from publishing its file again.
