# A former operator's peer claimed all heads

**Found** by an independent tester (a model), on real processes. Its rotation omitted an old setpoint in force, and a new station ran the superseded one.

**Cause.** Nothing removed the journal key that records a complete comparison.

**Fix.** A change of the operator's right removes it, and so does each start, which covers `device install`. The first version then never regained the claim after a promotion, since a comparison of the peer's own heads satisfied the request. The comparer now forgets its copy too.

**Test.** `TestPeerClaimsAllHeadsOnlyWhileItsCopyIsCurrent`.
