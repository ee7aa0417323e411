# Two drafts were not checked against what their author knew

**Found** by an independent tester (a model). `order create --data` accepted a revoked device in a list of witnesses. By reading, `propose` sent every console whatever the first one had drafted.

**Cause.** The list was compared only with the roster, which has no revocations, and the draft with nothing.

**Fix.** With `--data`, such a list is refused. `propose --subject` compares the subject, the kind, the payload, the targets and the presence of an expiry with its request.
A sheet, a cancellation and a system order depend on the console's roster or log, so only their signers check them.

**Test.** `courier_revoked.txtar`, `TestConsolesDraftMustBeTheRequestedOrder`.
