# M9: the true copy of an abandoned order broke exports and confirmations

**Found by** an independent tester (a model) of the trust, ceremony and audit fixes.

**Symptom.** `audit export` and `rotation confirm` failed with `invalid signature`.

**Cause.** The store ignored the true copy, because it had a readable record with that ID.

**Fix.** The store writes a copy with other signatures under the same sequence number, as in a repair. Offline commands treat a stored copy that the chain does not verify as damaged,
which covers a crash before that write.

**Test.** The script `audit_pinned`.

**Cost.** One more record on disk for each such order.
