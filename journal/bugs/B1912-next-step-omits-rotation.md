# `sign` printed a `publish` without the rotation

**Found** by an independent tester (a model), on real processes of 29166018. That command waited 30 s for an unknown generation.

**Cause.** The next step did not consider that the chain beside a supplement ends with an unpublished rotation.

**Fix.** It names the file of that rotation, or a placeholder if that is in another directory.

**Test.** `revocation_during_ceremony.txtar`.
