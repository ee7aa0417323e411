# `verify` accepted a body that does not expand

**Found** by an independent tester (a model), on real processes of 29166018. `publish` refused that order, and the console took it as a proposal.

**Cause.** Neither called `CheckPayload`.

**Fix.** Both do.

**Test.** `TestVerifyRefusesAnOrderThatDoesNotExpand`, `TestOrderThatDoesNotExpandIsNoProposal`.
