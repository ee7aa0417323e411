# G77: `sign --roster` accepts a narrower range that cuts off a device

**Found by** an independent tester (a model) of the operator's tools, on real processes.

**Symptom.** A rotation was drafted with a stale roster. Six signatures with the current one passed, and a station lost all its neighbors.

**Cause.** The fix of [G44](G44-retirement-count-hides-missing-device.md) compared only retirements with the signer's roster.

**Fix.** `sign` applies the drafter's check of a narrower range too, and warns if it has no roster.

**Test.** `retirement_roster.txtar`.

**Cost.** None.
