# K26: `publish` reports a failure for an order that spreads

**Source:** `README.md`, `docs/api.md` and `journal/publish-confirmation.md`.

**Symptom.** With no witness in reach, `publish` exits with 3 or 4, although stations execute the order. An operator may then draft it again.

**Why the status stays.** Success promises that a witness and a second peer have the order. Here that is false or unknown: neighbors that claim the order and discard it look the same
(`TestFalseConfirmationsOfNeighborsConfirmNothing`), and the order would be lost with the publisher's disk.

**What changed.** The message claimed that the order is "only on this peer's disk", which the peer cannot know. It now says that no other peer has confirmed it, that stations may already act on it,
and that the same file must be published again instead of a new draft.

**Verdict** of an independent tester (a model) of the witness fixes: no promise breaks. The promise of confirmation only limits success. Exit status 3 or 4 while the record spreads, and `synchronized` being false, are promised.
