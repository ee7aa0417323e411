# C5, O7: the 65th report ended the problem of a missed command

- **Found by** two independent testers (models): of the connectors and of the operator's tools.
- **Symptom.** A failed or skipped command left `status` and `consumer list`, and could not be dismissed.
- **Cause.** Problems were derived from the last 64 reasons.
- **Fix.** They are derived from a set of unresolved entries. Only the reason can be discarded. An upgrade restores evicted failures, but cannot restore evicted
  skips.
- **Test.** `TestCommandStaysUnresolvedAfterItsReasonIsDiscarded` and `TestStateWithoutUnresolvedSetKeepsItsProblemsAndDismissals`. They fail at f9d45ab.
- **Cost.** A failure that was dismissed and then evicted before the upgrade is listed again.
