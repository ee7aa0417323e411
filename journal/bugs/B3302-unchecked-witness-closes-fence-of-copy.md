# A reinstalled station ran a superseded setpoint, since an unchecked witness closed its fence

**Found** by an independent tester (a model), on real processes. The fix of B2806 had caused it.

**Symptom.** A station was restored from the copy that its enrollment had made, in a partition with a witness that had missed "close". It ran "open" again, as attempt 1.

**Cause.** Such a copy looks like a new device, and only its token at a witness refutes that. The first fence counted every witness that had answered `StatusUnavailable`, which says nothing about tokens. A failed write and a full table give that status too.

**Fix.** An unchecked witness answers `StatusUnknownDevice` only if it has no token of the sender and has lost none. Only that status counts for a first fence. An image can lack a token but cannot invent one, so a token is evidence even on an unchecked disk.

**Test.** `TestUncheckedWitnessWithATokenClosesNoFirstFence`.

**Cost.** A new status, which 29166018 reads as a refusal. A new station that has registered once and is restarted before its first fence closes waits until that witness's disk is checked.
