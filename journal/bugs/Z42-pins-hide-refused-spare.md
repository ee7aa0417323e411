# Z42: pinned fingerprints refused a witness's spare without a report

- **Found by** an independent tester (a model) of the operator's tools, as two leads. Both were reproduced on real processes.
- **Symptom.** A witness was replaced and revoked as the manual says. A station with `witness_fingerprints` stayed at two witnesses, `healthy`, and `doctor` passed.
  Also, a station's spare lost its predecessor's pins, although the manual excepted only `--bootstrap` from what it inherits.
- **Cause.** `AdmitWitness` recorded a conflict only without pins. The roster holds no settings, and `device enroll` warned only about bootstrap addresses.
- **Fix.** A device that the pins refuse at the address of a remembered, pinned witness is a `witness_conflict`, whether or not that witness is revoked. The refusal itself is what pins are for.
  `device enroll` and the manual name the pins among the settings that a spare needs.
- **Tests.** `TestSpareThatThePinsRefuseIsReportedUntilItIsPinned` and the script `device_spare` fail without the fix.
- **Limit.** A peer that never met the old witness reports nothing: it cannot tell the spare from a bootstrap peer that the pins exclude on purpose.
